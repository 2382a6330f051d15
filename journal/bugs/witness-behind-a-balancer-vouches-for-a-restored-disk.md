# A witness behind a balancer vouches for a restored disk

State: fixed while the origin can be asked; [what remains](unreached-former-witness-vouches-for-a-restored-disk.md) is shared with a former witness

**Found by** a model that tested the fixes to mirrors' witnesses. 0.8.0 has it too.

**How it showed.** A mirror's one `--source` was nginx in front of two mirrors. One of those was drained while the mirror went from version 1 to 3, and was then put back. The mirror was rolled back, and `/latest` went from 3 to 1 until it had caught up. One address in front of the origin's nodes did the same.

**Cause.** Witnesses are counted by URL, but each server behind one has its own memory.

**Fix.** Every server behind the balancer has the same origin. So [each carries the site's watermarks there](../rebooted-mirrors.md#the-origin-behind-every-source), and asks there before the site believes it. An origin node asks the other nodes.

**What failed.** We first looked for a way to tell the servers apart, by a name in each answer. That shows the change, but the drained server can't be reached to retract anything.

**Tests.** `TestASourceThatNoLongerHearsFromASiteVouchesForNoBackup` and `TestANodeBehindABalancerVouchesForNoBackup` in `internal/mirror`, and the case.
