# A working copy's index is refused after its pool moves

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** Somebody moved the folder behind a pool's symlink, and repointed that. Another copy's sound index then exited 3.

**Cause.** [The guard](working-copys-index-guard-follows-no-symlink.md) follows the copy's symlinks, and not the head's.

**Fix.** None yet. The checkout that the error advises cures it, and the broken index that the guard stops was worse. To try: follow the head's links, with the copy's edits laid over them.

**Cost.** None.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestAWorkingCopysListFollowsAMovedPool`.
