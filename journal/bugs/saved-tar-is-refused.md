# A saved tar was refused if a folder had replaced a symlink

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Publishing a `dropped-N-ID.tar` with its list of deletions exited 2.

**Cause.** The list had only absent paths. A publish puts a folder in place of a symlink only if it is told to delete that.

**Fix.** By a model. The list has such a symlink too. The other changes of kind need no entry.

**Test.** `TestWhatAMirrorSavedCanBePublishedThoughPathsChangedKind` in `e2e`, seen to fail without the fix.

**Cost.** None.
