# `revoke` and `takedown` count an old mirror's unsaved copy

State: fixed, unless that mirror's disk stalls

**Found by** a model that read the code after [a fault run](../fault-runner.md).

**How it showed.** It was not run. Both commands wait until a mirror has saved the act. A mirror on 0.7.0 ignores `?saved`, and shows a checkpoint up to a second before it writes that.

**Fix.** Unless the mirror's status names 0.8.0 or later, it must still show the checkpoint 2 s later. Any newer mirror answers first.
Not to count such mirrors would make `revoke` fail for good in a fleet of them.

**Test.** `TestAnOldMirrorCountsOnlyIfItStillHasACheckpointOnceThatShouldBeSaved`

**Cost.** One more request, and 2 s where all the mirrors run 0.7.0. Nothing that 0.7.0 answers says whether a write has reached its disk, so one that stalls for over a second still counts.

**Why the rest can't be fixed.** A second model read 0.7.0's source for a sign. Its `saveCheckpoints` keeps what is durable in a local variable, and no request or status waits for that or shows it.
So a mirror that has saved the checkpoint and one whose disk has stalled give the same answers, for as long as the stall lasts. Either both count or neither does, and then `revoke` exits 6 every time in a fleet that still runs 0.7.0.
Harm needs that stall, a crash of that mirror, and the loss of the origin's disks and the admin's notes before any other mirror has saved the act. It ends when one listed mirror in sixteen runs 0.8.0, since that answers first.
`TestKnownAnOldMirrorWhoseDiskHasStalledDoesNotCount` shows it.
