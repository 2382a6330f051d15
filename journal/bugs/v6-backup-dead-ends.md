# Four dead ends in restoring

State: fixed

**Found by** a model's independent test of backups, on the real programs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `verify` and `recover` refused a read-only copy that lacked `lock`, which the manual says no copy needs. | The reader created that file. | It opens the file only if it is there. | `TestACopyIsReadWithoutItsLockFile` |
| With a damaged `backup.json` or list of contents, the manual's `backup --repair` only repeated the error. | Those files name all the others, and are what a run checks the origin against. | The error gives the way on. To start afresh in the folder could delete the last copy of something. | `TestDamageThatNoRunRepairsSaysTheWayOn` |
| `recover` from mirrors on 0.5.0 lost every key, and didn't say so. | They keep no checkpoint. | The report says so. | `TestItSaysWhenKeysAreUnknown` |
| `recover` took the config of a member that had since been removed, if only the files from `init` were left. Publishers and mirrors refuse that node. | Only logs and `repo.toml` were checked. | Checkpoints are too. With no other config beside it, it warns and goes on, since nothing else would work. | `TestARecoveryRefusesAConfigThatOnlyACheckpointShowsToBeVoid` |

**For the changelog** Nothing: it was never released.
