# A clean-up job's rerun deleted a restored file again

State: fixed

**Found by** a model that read the newest fix to jobs' ids.

**How it showed.** A job deleted a package and added a log that is named for the time. After a revert, its rerun under a new key deleted the package again, with exit 0.

**Cause.** [The guard for such reruns](rerun-with-one-other-file-name-undoes-a-revert.md) read the changes that the request listed, and passed over deletions. It also couldn't see what a sync or a stage brings.

**Fix.** It now compares the tree before with the tree after, so it sees every change however that was asked for.

**Test.** `TestARerunUndoesNoRevertHoweverItChangesTheFile`. The case failed before, and passes.

**Cost.** That comparison, only for a job whose id has a reverted version.
