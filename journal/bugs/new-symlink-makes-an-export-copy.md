# A new symlink makes an export copy the files behind it

State: open

**Found by** a model, as the cost of [a fix](../symlink-times.md).

**How it showed.** After `stable` is pointed at an older folder, the export needs room for that folder twice, until its older trees are reused.

**Cause.** A file must be as new as the symlinks that lead to it, or rsync keeps the old folder's file. Hard links share a time.

**Fix.** None was tried. To redate the shared file would change the older trees. XFS and Btrfs share the copy's blocks.

**Test.** `TestKnownANewSymlinkCopiesNoFile`.
