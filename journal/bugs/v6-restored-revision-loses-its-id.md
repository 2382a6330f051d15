# A revision that comes back from a backup loses its `--id`

State: fixed

**Found by** a model that tried the real programs, before stages were released.

**How it showed** A job added to a stage with `--id`, and the origin was recovered from a backup. The stage landed, and was reverted. Run again, the job was staged a second time, so the next landing would undo the revert.

**Cause** Only the log had the ids of revisions that had yet to land. A checkpoint leaves them out, since a mirror can't restore their changes, and a backup had only the checkpoint's.

**Fix** A revision carries the digest of its id, and a recovery marks that of each kept revision as used (`restoreStagedNames`).
If a job was run again while its revision was lost, and a later recovery finds that too, both exist. The one that comes back is suspended like any other.

**Test** `TestABackupsRevisionsKeepTheirIDs`, seen to fail without the fix.
