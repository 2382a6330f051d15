# A backup from before an earlier recovery gives no stages

State: fixed

**Found by** a model, on the real programs, before stages were released.

**How it showed** A stage was backed up, and the origin was recovered twice from that backup and a mirror. The second recovery kept no stage, named none, and exited 0.

**Cause** Two things. A backup from under a retired key wasn't believed, and only believed ones gave stages. And stages were merged by name and last number,
which jumps to the next billion in a recovery, so every older stage looked as if it had ended.

**Fix** Revisions are merged, and not stages. Each is known by a hash that has its request's random id. One that any log or backup has is kept, unless a checkpoint says that it has ended.
If its stage's name is taken, it comes back under another. That needs no belief in the backup, since [every kept stage is suspended](v6-dropped-stage-returns.md).

The same rule closed two more losses: a deposed leader's landing that was never committed took its stage with it, and a damaged stage was given up whole though an older backup had its first revisions.

**Wrong guess** That a revision's time told two histories apart. It is in whole seconds.

**Test** `TestABackupFromBeforeAnEarlierRecoveryGivesItsStages`, `TestNoLogOrBackupLosesARevision`, and `TestDecisionsAgainstModelWithStages`, which recovers each random history twice.
