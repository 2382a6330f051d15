# A saved tar was refused if an empty folder had replaced a symlink

State: partly fixed (not if the symlink led to a folder)

**Found by** a model that tested this release's fixes.

**How it showed.** Publishing it with its list of deletions exited 2.

**Cause.** [A fix](saved-tar-is-refused.md) listed every symlink that a folder replaced, and a publish refuses that beside an empty one.

**Fix.** By a model. The symlink is listed only if the folder has entries.

**Test.** `TestWhatAMirrorSavedCanBePublishedThoughPathsChangedKind` in `e2e`, seen to fail without the fix.

**Cost.** None.

**What remains.** If the symlink led to a folder, a publish refuses the empty one with the deletion or without it, as it did before. `TestKnownATarCanPutAnEmptyFolderInPlaceOfASymlinkToOne` shows that.
