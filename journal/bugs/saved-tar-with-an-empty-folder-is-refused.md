# A saved tar was refused if an empty folder had replaced a symlink

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** Publishing it with its list of deletions exited 2.

**Cause.** [A fix](saved-tar-is-refused.md) listed every symlink that a folder replaced, and a publish refuses that beside an empty one.

**First fix.** The symlink was listed only if the folder had entries. If it led to a folder, a publish then refused the empty one with the deletion or without it.

**Fix.** The publisher refused any deleted path that gets an empty folder, since that change would leave a full folder full. But only the origin knows what is there. The request now lists such paths as `emptied`, and the origin refuses only a full folder. A saved tar lists every symlink that a folder replaces again.

**Test.** `TestWhatAMirrorSavedCanBePublishedThoughPathsChangedKind` and `TestATarCanPutAnEmptyFolderInPlaceOfASymlinkToOne`, in `e2e`.

**Cost.** A new field of the intent, which makes a leader of 0.8.0 refuse the request instead of leaving the folder full. A publish with `--delete` goes through its changes once more.
