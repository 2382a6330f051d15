# A file that was mended long ago was refused after a recovery

State: fixed

**Found by** a model that read [the last fix to reruns after a recovery](recovery-forgets-which-jobs-were-reverted.md#deletions-rebuilt-files-and-lost-versions). That had caused it, and no release has it.

**How it showed.** A weekly job's file had been reverted once, ten builds before. After a recovery from a mirror, its next build exited 2.

**Cause.** With the revert's own version gone, any file that the oldest retained version had counted as the one which the revert left.

**Fix.** Its stamp must also be no later than the revert's date, which the checkpoint keeps for 10,000 versions. Five seconds were allowed for stamps that run ahead, [which wasn't enough](rerun-undoes-a-revert-made-in-a-burst-after-a-recovery.md).

**Test.** `TestAJobWhoseVersionNoServerHasUndoesNoRevertWhenItIsRunAgain`. It and the case failed before.

**Cost.** Where that version is gone, the guard misses a revert that is over 10,000 versions old.
