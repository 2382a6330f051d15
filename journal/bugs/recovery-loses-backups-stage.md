# A recovery loses a stage that its backup has

State: fixed

**Found by** a model that tested stages independently, before their release.

**How it showed** A release was staged and backed up, and the node's disk went back to before that. `recover --backup` kept no stage, and said nothing of one.

**Cause** Logs and backups are ordered by their checkpoints, and a stage under embargo changed no checkpoint. So the old log counted as no older than the backup.
For the same reason, an origin on that disk could overwrite the backup, and no mirror could show it that it had lost something.

**Fix** Every change to a stage makes a new checkpoint, by a hash chain of the requests' random ids. A hash of the stages would confirm guesses, and a count would give two histories the same position.
The first try used the command's time. That is in whole seconds, and the test's two histories sometimes shared one.
A recovery also keeps each stage of a believed log or backup that the chosen history never had.

**Test** `TestABackupsStageUnderEmbargoCountsOverAnOlderLog` and `TestARecoveryKeepsTheStagesOfBothHistories`, each seen to fail without its part.

**Cost** The public learns when some stage changed. Each group of publishes to a stage signs a checkpoint, which mirrors fetch, as for a spreading one.

**Left** If both histories have used a name, [the other stage gets a new one](recovery-drops-stage-unnamed.md).
