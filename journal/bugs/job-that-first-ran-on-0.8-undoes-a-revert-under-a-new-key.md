# A job that first ran on 0.8.0 undid a revert under a new key

State: fixed

**Found by** a model that ran random jobs on 0.8.0, on 0.9.0 and across the upgrade.

**How it showed.** A job's key published a package on 0.8.0. After the upgrade and a revert, its rerun with the same `--id`, under a key of another name, brought the package back.

**Cause.** A request is kept under its key's maker only from cluster version 7 on. Before that the state has only a digest of the key's own name and the id.

**Fix.** The audit log names the key of each version and revision. For each reverted request with a name and no job, the leader reads that once in its term. If it has the same maker, and gives that digest with the rerun's id, [the guard](rerun-with-one-other-file-name-undoes-a-revert.md) holds that version against the rerun, which exits 2. A first form took the id from the log too, and so missed jobs that staged, whose acts have none.

**Test.** `TestAJobThatRelease8TookUndoesNoRevertUnderANewKey`. It and the case failed before.

**Cost.** The first job after such a revert, or after an election, reads the audit log back to that version.
