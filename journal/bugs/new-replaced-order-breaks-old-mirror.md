# A replaced order makes a mirror of 0.4.0 erase part of another file

State: fixed

**Found by** a model's independent test of the fixes to the store. It came with commit 4166116.

**How it showed** A mirror of 0.4.0 that had been down or behind for two retentions offered a version, and gave 503 for a file that was never taken
down.

**Cause** The leader replaced a contained file's order by itself once the container had expired at the origin. That mirror still serves the
container, and erases the shared chunk on the order's word.

**Fix** That commit is undone, so only an admin's `takedown` replaces an order. No wait would be long enough, and the origin can't know every mirror's release: one may be down, or have no key.

**Test** `TestAnOrderWhoseContainerExpiredIsReplacedOnlyByATakedown`, seen to fail without the fix. On the real programs, a 0.4.0 mirror that was down for 3.5 retentions lost the container
before the fix, and gives it after.

**Cost** Part of [bug 62](062-erasure-never-finishes.md) is open again. An admin's `takedown` can still do this to a mirror on 0.4.0, as any order can under that release
([bug 2](002-takedown-erases-needed-objects.md)).

**For the changelog** Nothing: it was never released.
