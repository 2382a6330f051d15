# A job that landed its own stage undid a revert

State: fixed

**Found by** a model that read the newest fix to jobs' ids.

**How it showed.** A job staged its package under a name for the run, and landed that with an `--id`. After a revert, its rerun under a new key brought the package back.

**Cause.** A landing lists no changes of its own, and the guard for such reruns read only those.

**Fix.** [It compares the trees](cleanup-jobs-rerun-deletes-a-restored-file-again.md).

**Test.** `TestARerunUndoesNoRevertHoweverItChangesTheFile`. The case failed before, and passes.
