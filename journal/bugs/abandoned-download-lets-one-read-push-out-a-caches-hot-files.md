# An abandoned download lets one read push out a cache's popular files

State: fixed

**Found by** a model that tested the mount, exports, caches and the reading commands, on 0.8.0.

**How it showed.** For a minute after any abandoned download, one read of a large file cut the popular files to half of the cache.

**Cause.** While the oldest object on probation still waited for its reader, all of probation could grow to half of the room.

**Fix.** Only the objects that wait are passed over. Those behind them go first.

**Test.** `TestAnAbandonedDownloadProtectsOnlyItsOwnObjects` in `internal/read/cache`.
