# A sole voter believes a mirror that missed a publish

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** On a snapshot it dropped version 2, and signed another.

**Cause.** Mirrors that knew nothing newer counted as proof.

**Fix.** They can now only speak against a disk, and the node waits for a vouch or `recover`. Acknowledging only once a mirror has the root would have stopped publishing whenever mirrors are down.

**Test.** `TestAMirrorCanOnlySpeakAgainstARebootedOneNodeOrigin`

**Cost.** A one-node origin needs `member vouch` after every reboot, unless it has `trust_own_disk`.
