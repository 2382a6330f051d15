# The guard on indexes misses a changed link to a folder

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** An index reached its packages through a symlink to a folder. It landed after that folder was deleted, or the link deleted or repointed.

**Cause.** Following a word stopped at the first missing folder. And a changed link loses no file, so nothing is searched for.

**Fix.** A word that ends at a missing folder is compared with the packages lost beneath it. For a changed link nothing was built: each flip of a link would have to list both of its targets, in every publish of an index. `--depends` sees it.

**Cost.** None.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestAnIndexDoesNotLandWithoutItsPoolsLink`.
