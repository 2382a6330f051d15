# Two abandoned recoveries stop the node of the third

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** After two recoveries whose nodes never started, `recover --abandon-list 2` exited 0, and its node said that it was left behind.

**Cause** The node held the second abandoned list, which was of a later range than the new one.

**Fix** `recover` opens ranges until it has reached that of every abandoned list which an old node shows. It goes past that of any other, even one that doesn't continue its chain.

**Test** `TestAbandonedRecoveriesDoNotStopTheNodeOfTheNext`, seen to fail without the fix. The tester's script passes.

**Cost** A range of numbers may be skipped. An old node that was given up, holds such a list and comes back can still stop the new one, until `recover` is run again.

**For the changelog** None beyond that of `--abandon-list`.
