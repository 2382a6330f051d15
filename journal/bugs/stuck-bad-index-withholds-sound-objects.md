# An index that can't be rebuilt withholds sound objects

State: fixed

**Found by** a model that tested the fixes of 0.7.0, and wrote this one.

**How it showed.** A mirror had one bad bit in an index on a read-only disk. `recover`, with the flags that it asked for, kept at most 1 of 900 files. It had kept 772 to 864.

**Cause.** [Our fix](mirrors-bad-index-makes-recover-drop-files.md) ended a whole batch at the first failed lookup.

**Fix.** The batch leaves that object out, and goes on. In two runs `recover` then kept 752 and 795 files. We don't know why that is fewer than before. The first fix stays, since its loss took only one fault.

The rest was lost because a rebuild began by deleting the old index, and gave up when the disk refused. It now leaves those files, and keeps the new index in memory until the disk takes writes. The old checkpoint stays true, since no pack is deleted before another is saved.
With two bad bytes in the index on a real read-only mount, a mirror gave 865 of 900 files on 0.7.0, and now gives all.

**Test.** `TestAServerWithADamagedIndexDeniesNoObject`, and `TestADamagedIndexOnAReadOnlyDiskIsRebuiltInMemory`, seen to fail without the fix.

**Cost.** About 130 bytes of memory an object, while the disk is read-only.
