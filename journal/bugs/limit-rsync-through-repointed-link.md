# rsync through a repointed symlink keeps the old folder's file

State: fixed

**Found by** a model's independent test of the mount. 0.4.0 has it.

**How it showed** One publish brought `r1/VERSION` and `r2/VERSION`, of one size. After `current` was repointed from `r1` to `r2`, `rsync -a` of `current/` exited 0 with `r1`'s `VERSION` among `r2`'s other files.
rsync of the module's root, as the manual has it, is right.

**Cause** rsync goes by size and time, and the files of a publish share a time. HTTP raises a path's time to that of the symlinks on its way. On a mount the kernel follows the symlink, and asks for the file
just as it does for `r2/VERSION`, so the mount can't answer differently. A plain disk does the same with two files that were written in one second.

**Fix** On a mount, a file's time is no earlier than that of any symlink that leads to it. [The options and their cost](../symlink-times.md).

**Test** `TestAFilesTimeFollowsItsVersionsSymlinks`, seen to fail without the fix, and `TestRsyncThroughARepointedSymlinkGetsTheNewFolder`, until then an expected failure.

**Cost** A mount fetches every listing before it shows its first file.
