# apt keeps a pulled Release behind an old symlink

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** `Release` was a symlink to a file of another name. That was taken down or deleted, an older one followed, and apt silently kept the bad index.

**Cause.** [The guard](apt-keeps-a-pulled-release.md) looks back only for a new file that has a `Release`'s name.

**Fix.** None, as it was found too late. Knowing one by its content would read every new file of an import. To try: resolve the head's symlinks of that name, as the guard on changed files does.

**Cost.** None.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestAnIndexThatComesBackBehindAnOldSymlinkKeepsItsDate`.
