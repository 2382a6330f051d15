# A passing read error during a takedown loses a chunk, or blocks the erasure

State: fixed

**Found by** `TestFaultsAgainstModel`, which a model wrote. It was not shown on the real program.

**How it showed** One read failed during an erasure. In one run a chunk was freed that a retained file needed. In others every later erasure failed on a sound disk.

**Cause** A node that gave `EIO` was taken for lost, and so to need nothing. And a pack whose scan failed counted as drained, though its objects then read well, so
compaction left it until the next scrub.

**Fix** An erasure waits for a node that the disk may yet give back. It still doesn't wait for one that is rotten or gone. A pack is drained only if all that is left in it is damaged.

**Test** `TestAnErasureWaitsForANodeThatTheDiskMayGiveBack` and `TestACompactionThatMetAnOutageIsTriedAgain`, seen to fail without the fix.

The model test later failed once more, under the race detector. The collector found such a node readable again, and called for a recount, just as a pin was being shredded,
which then failed with the pin gone. Shredding now looks at those nodes first. Only that run's replay shows it.

**Cost** A server with a lasting bad sector in a manifest, and no peer that has it, erases nothing and drops no patch until the versions that need it expire. Readers get 451 all along.

**For the changelog** A disk that fails reads during a takedown no longer costs another file a chunk.
