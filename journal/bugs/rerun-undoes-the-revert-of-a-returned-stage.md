# A rerun undoes the revert of a returned stage

State: fixed, for reverts in the week after the recovery

**Found by** a model that read the fixes to reruns.

**How it showed.** A job with no `--id` was lost, came back as a stage, landed and was reverted. Its rerun landed.

**Cause.** [The guard](recovery-lets-a-rerun-undo-a-later-revert.md) covered only the versions that the recovery had kept, and files that were older than it.

**Fix.** It also covers files up to the last landing of a returned stage.

**Test.** `TestAJobWithNoIDUndoesNoRevertOfItsReturnedVersion`. The case passes.

**Cost.** Files that others published between the recovery and that landing are guarded too.
