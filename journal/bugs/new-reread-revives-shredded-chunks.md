# A second look at a pack brings back chunks that a takedown had freed

State: fixed

**Found by** a model's reading of the store. It was shown in a test of the store, not on the real program. No release has it.

**How it showed** A version lacked a file for a bad sector. Another file in that pack was taken down. The erasure ended with that one's chunks in a new pack, until the collector freed them.

**Cause** `Store.Reread` indexed every frame of the pack that the index lacked. The chunk list had gone with another pack, so nothing tied those chunks to the order.

**Fix** From a pack that has withdrawn bytes it takes only what a held tree lacks. If a node can't be read, so that this isn't known, it takes everything as before. Nothing is
shredded in that state, so chunks come back only if the node fails later.

**Test** `TestARereadBringsNoShreddedChunkBack`, seen to fail without the fix.

**Cost** One walk of the incomplete trees for each such pack.

**What failed, and wrong guesses** The first form left out what lay beneath a lost node too. `TestFaultsAgainstModel` found objects missing, in about one run of a thousand.

**For the changelog** Nothing: it was never released.
