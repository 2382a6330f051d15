# A full leader refuses what the others could take

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** The publish exited 1, and the leader stayed.

**Cause.** What followers already held of the upload was counted twice.

**Fix.** They add it to their answer, and the leader gives way to an eighth more room.

**Test.** `TestALeaderGivesWayToFollowersWithSomewhatMoreRoom`

**Cost.** None.
