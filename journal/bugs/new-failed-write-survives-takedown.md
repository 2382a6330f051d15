# Part of a file that filled the disk outlasts its takedown

State: fixed

**Found by** a model's reading of the store, after another's test had once seen such bytes on a full thin volume. 0.4.0 has it too.

**How it showed** A mirror's disk filled while it wrote a new file, which was then taken down. The mirror complied and moved on, with the file's first kilobytes still in a pack.

**Cause** A write that fails leaves bytes past the size that the store knows for its pack. So does one whose pack is closed meanwhile, as all are when a sync fails.
The search of dead space stopped at that size.

**Fix** Each pack notes how far its writes may have reached. An order has those rewritten whose size falls short of that. After a restart, the replay finds such an end by itself.

**Test** `TestAWriteThatTheStoreGaveUpIsErased`, seen to fail without the fix in both forms. On the real programs, with a full tmpfs, the bytes stayed before the fix and not after it.

**Cost** An order on a full disk rewrites a few more packs.

**What failed, and wrong guesses** The sighting on the thin volume was not repeated, so it may have had another cause.

**For the changelog** A takedown erases the part of a file that was written as the disk filled.
