# Parallel `ReadAt` calls on one file panic

State: fixed

**Found by** a model's independent test of 0.4.0, while the known bugs were being fixed.

**How it showed** Two goroutines each copied half of a large file, and the caller's process died in `makeslice`. In the mount, parallel readers
with `O_DIRECT` got `EIO`.

**Cause** A second stream halves the first's share of read-ahead. The first then extended its window to an offset that it had already passed.

**Fix** Extending to such an offset does nothing.

**Test** `TestAStreamReadsOnAfterItsShareOfReadAheadShrinks`. Seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Parallel `ReadAt` calls on one file could panic, and give `EIO` in the mount.
