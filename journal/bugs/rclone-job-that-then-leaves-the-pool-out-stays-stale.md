# An rclone job that then leaves the pool out stays stale

State: fixed, and in no release

**Found by** a model that read [the fix before](rclone-job-that-copies-the-pool-first-stays-stale.md). It was a regression from 0.8.0.

**How it showed.** `rclone copy r/pool; rclone sync --exclude 'pool/**' r` got the old version for a minute.

**Cause.** The sync set the pool aside, and never came to it, so the next job's listing of it began nothing.

**Fix.** By a model. rclone begins by asking with `HEAD` whether its source is a file, and asks that of no other folder. That brings the folder back.

**Test.** `TestAJobWhoseSyncLeavesThePoolOutGetsTheNewestVersion`, seen to fail without the fix, and the case.

**What remains.** For `r/pool/` it sends no `HEAD`, which is [a bug of its own](rclone-job-with-trailing-slashes-stays-stale.md).
