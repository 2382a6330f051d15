# A stuck follower says 409 for an expired version

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** The others said 410.

**Cause.** It had freed the version ahead of its log, and its own checkpoint still had the tag.

**Fix.** What it has freed in that way gives 410.

**Test.** `TestAStuckFollowerSaysThatAnUntaggedVersionHasExpired`

**Cost.** None.
