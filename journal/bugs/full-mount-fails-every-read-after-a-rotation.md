# A full mount fails every read after a rotation

State: fixed

**Found by** a model that tested [the fix before](mount-gives-no-latest-once-its-state-disk-is-full.md). 0.8.0 has it too.

**How it showed.** A mount stayed at its floor on a full disk, until the key was rotated. Reads under `latest` then gave EIO.

**Cause.** Opening the floor's own version first saved the new key list, and only a lower root was forgiven a full disk.

**Fix.** So is the floor's own.

**Test.** `TestTheCacheNeverCostsTheFloorItsRoom`.

**Cost.** None.
