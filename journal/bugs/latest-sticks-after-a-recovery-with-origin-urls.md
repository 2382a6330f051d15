# `/latest` sticks after a recovery, with `origin_urls`

State: fixed

**Found by** a model that tested the fixes to mirrors' witnesses. No release has it.

**How it showed.** Three nodes were recovered onto one. A mirror with no peers fetched new versions, but its `/latest` stayed.

**Cause.** With `origin_urls` the quorum went by that file, whose dead addresses counted for ever.

**Fix.** It is no larger than the signed list's number of members allows.

**Test.** `TestLatestFollowsAnOriginThatHasShrunkBehindItsFronts`.

**Cost.** None.
