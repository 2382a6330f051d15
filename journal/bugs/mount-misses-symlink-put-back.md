# Mount misses symlink put back

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** After a rollback points `current` back at r1, rsync from a mount's pinned `v/3/current/` exits 0 with r2's index beside r1's package, if the mount was last read at the version before the flip.

**Cause** internal/read/mount/linkindex.go, linkIndex.read moves its symlinks from the last tree read to the next by DiffTrees, which leaves out an entry that differs only in its stamp. A symlink that has gone from r1 to r2 and back keeps its first stamp.

**Fix** By a model. The index of symlinks compares stamps too.

**Test** `TestASymlinkThatIsPutBackDatesItsFiles`, which fails on 0.6.0.
