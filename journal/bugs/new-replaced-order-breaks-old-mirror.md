# A replaced order makes a mirror of 0.4.0 erase part of another file

State: open (no fix has been tried)

**Found by** a model's independent test of the fixes to the store. It came with commit 4166116.

**How it showed** A mirror of 0.4.0 that had been down or behind for two retentions offered a version, and gave 503 for a file that was never taken
down.

**Cause** The leader now replaces a contained file's order by itself once the container has expired at the origin. That mirror still serves the
container, and erases the shared chunk on the order's word.

**Fix** None has been tried. Undoing the automatic replacement is the plain way.

**Test** None in the project yet. The tester's case shows it on the real programs, and passes without its trigger.
