# A takedown wedges a server whose disk is full

State: fixed

**Found by** a model's independent test of the fixes for bugs 1, 2 and 62.

**How it showed** It never again freed, synced or published, even after a restart.

**Cause** The recount wrote every index entry twice, which spent the reserve and left no room to merge.

**Fix** A takedown no longer recounts. A recount for another reason works in memory on such a disk, and its one run replaces the old ones.

**Test** `TestAFullDiskRecoversFromATakedownOrARecount`, seen to fail without the fix. The finder's script passes.

**Cost** About 130 bytes of memory an object during such a recount.

**For the changelog** Nothing: it was never released.
