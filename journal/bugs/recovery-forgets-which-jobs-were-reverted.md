# A recovery forgets which jobs were reverted

State: fixed, unless no log or backup has the job and no server has its files

**Found by** a model that read the fix to jobs' ids.

**How it showed.** A job's version was reverted, and the origin was recovered from a later backup. The job ran again, under a new key and with one other path, or with no `--id`. It exited 0, and the reverted package was back.

**Cause.** What tells such a rerun from a new request was only in the log's state.

**Fix.** Backups have it too: for each of the last 20,000 requests that made a version, its digest, its job, and where it was reverted. Those not yet reverted are kept as well, since the revert may come after the recovery.

A section of the checkpoint would also cover a recovery from mirrors alone. But the checkpoint's budgets already add up to 31 of the 32 MiB that released mirrors accept, and this needs over 1 MiB.

**Test.** `TestAJobThatIsRunAgainAfterARecoveryUndoesNoRevert`. The case passes in both forms.

**Cost.** Up to 2 MB in a backup's list of contents, which each run rewrites.

## After the last backup

A revert that came later [is known by its paths](recovery-forgets-a-jobs-revert-that-only-mirrors-had.md). If the job did too, which is the likelier order, nothing says whose it was.

**Fix.** Its rerun is known by what it does. A publish with no `--id`, or under a job's key, is refused if it gives a path just the file that it had before such a revert. A mended file has other bytes, and lands. To refuse every change of those paths was weighed, but one reverted index would stop all its publishers.

**Test.** `TestAJobThatOnlyAMirrorKnowsOfUndoesNoRevertWhenItIsRunAgain`

**Cost.** Another key that means to publish those bytes again needs `--allow-undo`. While such a version is retained, each of those publishes is compared with the head once more.

**What remains.** If no server had the version before the revert, or it has expired, nothing has the bytes, and the rerun lands. So does a deletion, which looks like any new one. `TestKnownADeletionThatOnlyAMirrorKnowsOfUndoesNoRevertWhenItIsRunAgain` shows that.
