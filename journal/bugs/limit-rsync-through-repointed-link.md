# rsync through a repointed symlink keeps the old folder's file

State: open (no fix is known)

**Found by** a model's independent test of the mount. 0.4.0 has it.

**How it showed** One publish brought `r1/VERSION` and `r2/VERSION`, of one size. After `current` was repointed from `r1` to `r2`, `rsync -a` of `current/` exited 0 with `r1`'s `VERSION` among `r2`'s other files.
rsync of the module's root, as the manual has it, is right.

**Cause** rsync goes by size and time, and the files of a publish share a time. HTTP raises a path's time to that of the symlinks on its way. On a mount the kernel follows the symlink, and asks for the file
just as it does for `r2/VERSION`, so the mount can't answer differently. A plain disk does the same with two files that were written in one second.

**Fix** None. The manual says to add `-c`.

| Option | Why not |
|---|---|
| Put part of the hash in the nanoseconds | rsync compares whole seconds unless it is told otherwise |
| Spread a publish's times by hash | Two contents of one path could then share a time, which today none can |
| Restamp the files that collide when a symlink is repointed | A copy that skips a release collides with one that the origin never compared. And the target may lie outside the publisher's prefix |
| Restamp the whole target | The same hole in the prefix, and every `wget -N` copy fetches the folder again at each flip |

**Test** `TestKnownRsyncThroughARepointedSymlinkGetsTheNewFolder` shows it, and that `-c` is right.

**Cost** None.

**For the changelog** Nothing.
