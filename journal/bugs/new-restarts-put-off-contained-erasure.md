# Restarts put off the erasure of a contained file

State: merged into [bug 62](062-erasure-never-finishes.md), which is fixed

**Found by** a model's independent test of the fixes to the store. 0.4.0 never erases such bytes.

**How it showed** An origin that was restarted more often than every 1.25 retentions never replaced the order, and kept and gave the bytes.

**Cause** The wait was counted in memory.

**Fix** The wait has gone with [the automatic replacement](new-replaced-order-breaks-old-mirror.md). Restarts no longer matter: the bytes stay until the next `takedown`.

**Test** `TestAContainedFileIsErasedWhenItsContainerExpires`, which is expected to fail.
