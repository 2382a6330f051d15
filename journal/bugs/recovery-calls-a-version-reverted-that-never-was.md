# A recovery calls a version reverted that never was

State: fixed

**Found by** a model that read the fixes to reruns. [One of those](recovery-forgets-a-jobs-revert-that-only-mirrors-had.md) had caused it, and no release has it.

**How it showed.** After any recovery, one earlier revert of over 100 paths made a job that set a file back to an earlier content exit 1, though nothing of its own was reverted.

**Cause.** Every revert in the checkpoint counted against every earlier request, even where the log had it and had marked its real victim. A large one stands for any path.

**Fix.** A recovery now records which versions came with no log or backup, and backups pass that on. Only their reverts count so. A large one counts [for the paths in which its trees differ](rerun-undoes-a-large-revert-that-only-mirrors-had.md).

**Test.** `TestARecoveryHoldsALargeRevertAgainstItsOwnJobAlone`. The case passes.

**Cost.** One range of numbers in the state for each recovery.
