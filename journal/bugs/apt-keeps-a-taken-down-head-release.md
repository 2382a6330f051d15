# apt keeps a taken-down Release whose predecessor has expired

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** An old snapshot was published over a suite whose `Release` had been taken down. Every update exited 0, and kept the bad index.

**Cause.** [The guard](apt-keeps-a-pulled-release.md) needed an earlier file that it could read.

**Fix.** By a model. A `Date` from before the erased file was published is refused too.

**Cost.** After such a takedown, a repository with fixed dates needs `--allow-older-index` once.

**What remains.** While the erased file's stamp is ahead of the clock, it says nothing of its date. Any older index passed then, as `TestScripts/takedown` showed. Now only one from the last hour does: `TestKnownARecentIndexReplacesNoErasedOneWhoseStampIsAhead`.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestARecentIndexReplacesNoErasedOneWhoseStampIsAhead`.
