# `revoke` and `takedown` count an old mirror's unsaved copy

State: fixed, unless that mirror's disk stalls

**Found by** a model that read the code after [a fault run](../fault-runner.md).

**How it showed.** It was not run. Both commands wait until a mirror has saved the act. A mirror on 0.7.0 ignores `?saved`, and shows a checkpoint up to a second before it writes that.

**Fix.** Unless the mirror's status names 0.8.0 or later, it must still show the checkpoint 2 s later. Any newer mirror answers first.
Not to count such mirrors would make `revoke` fail for good in a fleet of them.

**Test.** `TestAnOldMirrorCountsOnlyIfItStillHasACheckpointOnceThatShouldBeSaved`

**Cost.** One more request, and 2 s where all the mirrors run 0.7.0. Nothing that 0.7.0 answers says whether a write has reached its disk, so one that stalls for over a second still counts.
