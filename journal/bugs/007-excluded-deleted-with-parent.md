# 7. Removing a folder deletes the excluded paths in it

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** An excluded, published archive left the head when its parent folder left the disk.

**Cause** The scan's stand-in for a missing folder had no rules.

**Fix** It inherits them, and a folder that holds an excluded path stays. A file in such a folder's place is refused, and so is an `--overwrite` that would take a
folder in which others have published excluded paths.

**Test** `ignored.txt` and `TestAnOverwriteKeepsExcludedPathsThatAFolderHasGained`. Both were seen to fail without the fix, the script at an earlier step. The case
excluded-deleted-with-parent passes.

**Cost** One more pass over the record of a deleted folder.

**For the changelog** Removing a folder from a working copy deleted the excluded, published paths in it.
