# An empty list's first package is refused if the pool is elsewhere

State: open

**Found by** a model that tested [the rewritten check](../index-check.md).

**How it showed.** An archive publishes only `dists`. When an empty component got its first package, that exited 3, though the manual said it would pass.

**Cause.** The excuse for [a pool that is elsewhere](list-lands-ahead-of-its-whole-pool.md) needs a last version that named files. An archive whose list was emptied and whose pool was deleted looks the same.

**What was done.** The refusal stays, and advises a `.slipwaypartial`, which ends it. The manual was wrong, and now says so.

**Test.** The row "the pool went long ago" of `TestAListOfPackagesKeepsWhatItNames` holds the refusal.
