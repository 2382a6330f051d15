# A change of case is half checked out

State: partly fixed (on FUSE, if only a name's last letter changes case)

**Found by** a model's independent test of [the fix for changes of case](new-case-rename-deletes-published.md), on exFAT over FUSE.

**How it showed** A checkout that was refused, because `Pkg` held a local file and `pkg` was to be made, had already removed the rest of `Pkg`. And a
checkout of the rename of `a` to `A` exited 1, with the folder's files gone until it was run again a second later. Nothing was lost.

**Cause** The first check took a folder's removal for granted. For the second, a scan learns that a disk ignores case by asking for a name with its
last letter swapped. FUSE then goes on answering for that spelling for a second after the folder has gone.

**Fix** A twin counts as removed only if the steps remove all that the disk has in it. The second fault stays: any spelling that is tried may be the
one that comes next, and listing every folder instead would make a checkout's work follow the tree.

**Test** `TestAChangeOfCaseIsRefusedWhileTheOldFolderHoldsALocalFile` now checks that nothing changed, and fails without the fix. What remains has no
test, since it shows only within that second, and a slow machine would pass it.

**Cost** None.

**For the changelog** Nothing.
