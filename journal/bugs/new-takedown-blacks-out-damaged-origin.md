# A takedown takes an origin with one rotten chunk list off the air

State: fixed

**Found by** a model's independent test of the fixes for bugs 1, 2 and 62.

**How it showed** After an unrelated takedown every version that listed the rotten file gave 503, and publishes failed.

**Cause** The recount cleared the seals, and couldn't make them again above a damaged node.

**Fix** The [census](../recounts.md) leaves seals alone.

**Test** `TestARottenChunkListCostsOnlyItsFileAfterATakedown`, seen to fail without the fix. The finder's script passes.

**Cost** A recount after a lost pack or a dropped order still has that effect, until the node is repaired.

**For the changelog** Nothing: it was never released.
