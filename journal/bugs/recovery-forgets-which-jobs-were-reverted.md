# A recovery forgets which jobs were reverted

State: fixed, as far as anything that survives can tell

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

## Deletions, rebuilt files and lost versions

Three reruns still landed. We had argued that a deletion "looks like any new one". But so does a new publish of the reverted bytes, which was refused already.

| Rerun | Now refused if |
|---|---|
| It only deletes | The revert restored that file, and it is unchanged since. A publish that also adds a file, other than a log, passes: a package's mended version deletes the same old one. Without a recovery that would pass too. |
| Under a job's key, with other paths and rebuilt bytes | It is the first change of a reverted path. Only its id could have told it from a mend. |
| The version before the revert is on no server | It is the first change of a path that the checkpoint lists, within a week of the recovery. |

To refuse every change of those paths had been rejected, since one reverted index would stop all its publishers. So the rewriting of indexes and lists of hashes doesn't count here, and one publish with `--allow-undo` frees a path for everybody.

**Tests.** `TestADeletionThatOnlyAMirrorKnowsOfUndoesNoRevertWhenItIsRunAgain`, which was the expected failure, `TestAJobWhoseVersionNoServerHasUndoesNoRevertWhenItIsRunAgain`, and a rebuilt rerun in the test above. Each failed before.
`TestARecoveryHoldsALargeRevertAgainstItsOwnJobAlone` turned out to make one file, not 101, since `sh` has no `{1..101}`. It passes with 101.

**Cost.** In those cases a mend needs `--allow-undo` too. For that week, publishes with no `--id` or under a job's key are compared with the head once more.

## What nothing can tell

With no log, no backup and no version from before it, a revert of over 100 paths has left one value in the checkpoint, with no path. The rerun is then the same request to the same state as a new publish, so a guard would have to refuse every publish.
The same holds for a job that changes only an index. The week is a choice: with no end, any path that was ever reverted would refuse its next change, years later. A backup avoids all three.

`TestKnownALargeRevertThatNoServerKeptIsNotUndone` shows the first.
