# `recover` believes a rotation that was never committed

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** A `rotate` reached a leader as it lost its followers, and exited 6. The others went on with the old key, and were then lost. `recover` on the old leader's disk exited 0 without the later versions, which a mirror had. If `rotate` had been repeated, it exited 7 with no way on.

**Cause** It continued the key lists of the whole log. The uncommitted list closed the old key, so the later versions didn't verify.

**Fix** Only committed lists count for sure. One at the log's end is weighed like a rotation that got no answer: it is left out if another list has its place, or if the old key signed above its end. The log is then replayed only up to that entry.
A recovery also leaves such a rotation noted as unconfirmed in `root.key.lists`, so abandoning the recovery puts it in doubt again.

**Test** `TestARecoveryLeavesOutARotationThatTheOtherNodesWentOnWithout` and `TestARotationThatAnAbandonedRecoveryAssumedIsInDoubtAgain`, seen to fail without the fix. The tester's script passes.

**Cost** After a `rotate` that failed, a thief's versions under the old key are taken like any other, unless `--up-to` is given.

**For the changelog** A `rotate` that failed no longer makes `recover` drop the versions that came after it.
