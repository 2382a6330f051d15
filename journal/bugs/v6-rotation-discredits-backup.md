# A rotation or a theft discredits the backup

State: fixed

**Found by** a model's independent test of recovery, on the real programs.

**How it showed** After `backup`, `rotate` and the loss of the origin, `recover --backup` dropped the permanent record, and said that it had kept as much as the backup had.
With no mirror it also suspended every mirror's key, refused every `--id`, and asked about each takedown. `--stolen` did the same, and offered a revoked key for resuming.

**Cause** A backup was weighed like a mirror's checkpoint, by the key that had signed it.

**Fix** The admin has a backup from the origin's nodes over TLS, where the online key counts for nothing. So one from since the last recovery is believed like a log.
In a fork whose kept side is the log's, the record still comes from the log.

**Test** `TestABackupIsBelievedLikeALog`, seen to fail without the fix.

**Also found** When a fork's record came from the backup, it lacked the log's takedowns, and listed others twice: orders were matched by their places in two lists.
They are now matched by file and stamp (`TestABackupsRecordGainsTheTakedownsOfTheOtherHistory`). The dropped history's other acts still leave the record.

**For the changelog** Nothing: it was never released.
