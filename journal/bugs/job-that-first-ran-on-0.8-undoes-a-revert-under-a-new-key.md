# A job that first ran on 0.8.0 undid a revert under a new key

State: fixed, but for a job that went by a stage

**Found by** a model that ran random jobs on 0.8.0, on 0.9.0 and across the upgrade.

**How it showed.** A job's key published a package on 0.8.0. After the upgrade and a revert, its rerun with the same `--id`, under a key of another name, brought the package back.

**Cause.** A request is kept under its key's maker only from cluster version 7 on. Before that the state has only a digest of the key's own name and the id.

**Fix.** The audit log has both in plain. For each reverted version with a name and no job, the leader reads them once in its term, and [the guard](rerun-with-one-other-file-name-undoes-a-revert.md) then holds that version against the same maker's id. The rerun exits 2.

**Test.** `TestAJobThatRelease8TookUndoesNoRevertUnderANewKey`. It and the case failed before.

**Cost.** The first job after such a revert, or after an election, reads the audit log back to that version.

**What remains.** The act of an addition to a stage has no id, and the state has only its digest. So a builder that staged on 0.8.0 is known again only under its key's own name, as it was there. The upgrade guide says so. To match acts by their revision's number was not tried.
