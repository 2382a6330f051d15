# A second recovery lets a returned job's id land twice

State: fixed

**Found by** a model that read what a backup leaves out of the origin's state.

**How it showed.** A job's version was lost, came back as a stage, landed and was reverted. After another recovery, from a current backup, the job landed again under its `--id`.

**Cause.** The ids of lost versions were only in the log's state. Backups had the returns, but not those.

**Fix.** Backups have them too.

**Test.** `TestAJobWhoseVersionHasReturnedDoesNotLandAgain` now goes through a second recovery. The case passes.

**Cost.** About 35 bytes of a backup for each such id.
