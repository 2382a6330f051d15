# A recovery forgets a reverted job that staged on 0.8.0

State: fixed, for a backup that 0.9.0 took

**Found by** a model that ran [the fix for 0.8.0's jobs](job-that-first-ran-on-0.8-undoes-a-revert-under-a-new-key.md) through each kind of recovery. 0.8.0 has the fault too.

**How it showed.** A job staged on 0.8.0, and its version was reverted after the upgrade. After a recovery from a current backup, its rerun under a new key brought the package back.

**Cause.** Such a job's maker is known only from its revision's act. The decision that a recovery restores comes from the checkpoint, which must not name a stage, so it led to no act.

**Fix.** A backup keeps the revision beside the request's digest, and so does the restored decision, for the next backup.

**Test.** `TestAJobThatRelease8TookUndoesNoRevertUnderANewKey` gained a run with two recoveries, which failed before.

**Cost.** About 100 bytes of a backup for each of the last 20,000 requests that staged with an `--id` and no job's key.

**A wrong guess** was that the restored decision had no revision. It has one with no stage's name, which the first form of the fix then preferred to the backup's.
