# Before the first publish, a redirector said that no source was answering

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** After 8 s it logged an outage, and so did a cache, which `slipway status` gave as `can't fetch`.

**Cause.** Any failed pin counted as an outage, the origin's word that it has no version included.

**Fix.** That word is no problem, unless a version has been seen before. The redirector's `/status` says why it can give no index, and `slipway status` says `offers no version` of such a cache.

**Test.** `TestAnEmptyRepositoryIsNoOutage`, seen to fail without the fix.

**Cost.** None.
