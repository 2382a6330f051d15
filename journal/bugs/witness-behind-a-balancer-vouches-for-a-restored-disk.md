# A witness behind a balancer vouches for a restored disk

State: open

**Found by** a model that tested the fixes to mirrors' witnesses. 0.8.0 has it too.

**How it showed.** A mirror's one `--source` was nginx in front of two mirrors. One of those was drained while the mirror went from version 1 to 3, and was then put back. The mirror was rolled back, and `/latest` went from 3 to 1 until it had caught up.

**Cause.** Witnesses are counted by URL, but each server behind one has its own memory.

**Why it is open.** No fix was built. An answer could name the server that gave it, and the disk could take a new name when that changes. But the backup has the old name, and the drained server can't be reached to retract it. So it would vouch all the same, like [any witness that is never reached again](unreached-former-witness-vouches-for-a-restored-disk.md). A retraction that is repeated until that same server answers would only narrow the hole, and changes the protocol.

**Meanwhile,** give each server behind the balancer as a `--source` of its own: all must then vouch.

**Test.** `TestKnownAWitnessBehindABalancerVouchesForNoBackup` in `internal/mirror`, an expected failure.
