# An old origin's checkpoint passes a cache's size

State: fixed

**Found by** a model that looked for what else grows with history, after 0.8.0.

**How it showed.** A cache of 8 MB with a checkpoint of 2 MB took more than its `--size`.

**Cause.** Signed documents had a fixed 1 MiB and a two-hundredth of the size, and a checkpoint can have 32 MiB.

**Fix.** Objects give up what the checkpoint needs beyond that, up to half of their room.

**Test.** `TestALargeCheckpointCountsTowardsTheSize` in `internal/read/cache`.
