# A recovery forgets which jobs were reverted

State: fixed, for what a log or backup has

**Found by** a model that read the fix to jobs' ids.

**How it showed.** A job's version was reverted, and the origin was recovered from a later backup. The job ran again, under a new key and with one other path, or with no `--id`. It exited 0, and the reverted package was back.

**Cause.** What tells such a rerun from a new request was only in the log's state.

**Fix.** Backups have it too: for each of the last 20,000 requests that made a version, its digest, its job, and where it was reverted. Those not yet reverted are kept as well, since the revert may come after the recovery.

A section of the checkpoint would also cover a recovery from mirrors alone. But the checkpoint's budgets already add up to 31 of the 32 MiB that released mirrors accept, and this needs over 1 MiB.

**Test.** `TestAJobThatIsRunAgainAfterARecoveryUndoesNoRevert`. The case passes in both forms.

**Cost.** Up to 2 MB in a backup's list of contents, which each run rewrites.

**What remains.** A revert that came after the last backup [is known by its paths](recovery-forgets-a-jobs-revert-that-only-mirrors-had.md). If the job did too, only a rerun with the same `--id` and the same paths is known again.
