# A passing read error stalls a server that has no peer

State: fixed

**Found by** a model's independent test. 0.4.0 has it too.

**How it showed** After 3 s of `EIO`, a one-node origin with a sound disk refused publishes until a restart or the next scrub. If the index was hit, it offered no version.

**Cause** The objects were flagged as damaged, or left out of the new index, and a repair asked only peers.

**Fix** After each failed repair the store reads those objects, and any packs with unread sectors, again. It rests ten times as long as that took, [up to 20 s](new-slow-read-errors-stall-tenfold.md).

**Test** `TestADiskThatRecoversNeedsNoPeer`, seen to fail without the fix. The tester's script passes in both forms.

**Cost** A bad sector that no peer can make up for is read up to every 15 s.

**For the changelog** A server recovers by itself from a disk that failed reads for a while.
