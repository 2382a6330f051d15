# A mirror with no checkpoint freed a version that a recovery missed

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** Its `--source` was on 0.5.0. It let the only copy expire, with no tar and no warning.

**Cause.** Only a checkpoint says whether such versions are wanted, and having none counted as no.

**Fix.** By a model. It counts as yes. To wait for a checkpoint could have kept the version for good.

**Test.** `TestAMirrorWithNoCheckpointSavesWhatARecoveryMissed`, seen to fail without the fix.

**Cost.** Such a mirror also saves versions that were given up on purpose, even a thief's.
