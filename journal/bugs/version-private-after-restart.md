# A version stayed private after a restart

State: fixed

**Seen:** in about one of a hundred cases of `TestPrivacyAgainstModel`, an origin node refused a version's objects after a restart. It was never released.

**Cause:** objects are marked public only when first asked for, and the list of trees to mark is in memory. A start refilled it only if some tree was uncounted.
A checkpoint between the commit and the marking left none so.

**Fix:** every start discloses the public refs. `TestVersionIsPublicAfterARestartThoughNobodyAskedBefore` fails without that.
