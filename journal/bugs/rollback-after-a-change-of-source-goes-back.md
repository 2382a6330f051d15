# A rollback after a change of source takes `/latest` back

State: fixed

**Found by** a model that tested the witnesses of rebooted mirrors, on 0.8.0.

**How it showed.** A site's mirror was given another `--source`, offered version 3, and was rolled back with its old settings. `/latest` went from 3 to 1.

**Cause.** The former source kept the last watermark that it had heard, and one witness's word was enough.

**Fix.** When its witnesses change, the disk takes a new name, and the old name is retracted at the old witnesses. Also, `/latest` now moves only once a quorum knows. [The options](../rebooted-mirrors.md#quorums-that-intersect).

**Test.** `TestAFormerSourceVouchesForNoBackup`, `TestLatestNeverPassesWhatEnoughWitnessesKnow`, `TestAWitnessThatWasCutOffAtTheBackupDoesNotVouchAlone` and `TestAPledgeFromAnOutageEndsBeforeLatestMoves` in `internal/mirror`.

**Cost.** A mirror with `--source` calls its former witnesses until each has answered once. The quorums' costs are on that page.
