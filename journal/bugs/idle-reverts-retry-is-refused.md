# The retry of a revert that changed nothing is refused

State: fixed

**Found by** a model, in `slipway-lab faults --archive --seed 5` with more kills. 0.8.0 has it too.

**How it showed.** `revert 51` found that an editor had already put the file back, and was killed before it printed. Another folder got a new version. From then on the same command exited 1, with `later versions have changed that`. The manual says that it succeeds unless version 51's changes have come back.

**Cause.** `revertStands` takes the paths that matter from the version that the revert made. With no such version it compared the whole tree.

**Fix.** It takes them from the version that the revert named.

**Test.** `TestARevertThatChangedNothingIsRetriedLikeAnyOther`, seen to fail without the fix.

**Cost.** None.
