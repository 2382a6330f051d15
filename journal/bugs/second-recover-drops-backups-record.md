# Second recover drops backup's record

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** A second recovery from one backup dropped the whole permanent record, with exit 0.

**Cause** A backup from before any recovery counted as a retired key's word.

**Fix** Every backup is believed, since it came from the origin's nodes. Only its takedowns are still asked about, if an account from after a recovery lacks them.

**Test** `TestASecondRecoveryFromOneBackupKeepsWhatTheFirstDid`.

**Cost** Records are not merged: a later log's still wins over the backup's.
