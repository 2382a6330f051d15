# Readers that name no session can mix versions

State: fixed for the defaults; open for those who choose `--unpinned`

**Found by** the project's own manual or journal; a model reproduced it on 0.4.0.

**How it showed** Two connections to an unpinned URL get two versions. So does a program that the mount can't see, or doesn't know for a copier, when
it resolves `latest` twice.

**Cause** Nothing in such a request tells one reader's second request from another's first.

**Fix** The mount's `latest` is now a file that holds the number, so no default gives a file without a version. The symlink needs `mount --unpinned`. The packaged service still gave that flag in 0.6.0, and now takes it only from `MOUNT_FLAGS`.
The guess by a process's name stays for that flag alone: without it, `cp -r` and an rsync daemon that can't chroot would mix versions again.

For those who opt in there is no fix. Keeping a version for each address would hold a whole NAT on an old one, and keeping one for every process would do so to a web server.
The argument was wrong for `cp`, which the mount can name: [that is fixed](new-rsyncd-mixes-after-mount-restart.md). Pinned URLs and `realpath` are
the way on.

**Test** `TestNoFileCanBeReadThroughLatest`. With the flags, `TestKnownTwoConnectionsToAnUnpinnedURLGetOneVersion`, `TestKnownLatestStaysPutForACopierOfAnyName`, both expected to fail. So is `TestKnownTwoRequestsForTheCurrentTreeGetOneVersion`, for an export behind a fixed URL.

**A second reading,** by a model that wrote none of this: it holds. The same two requests may be one reader's, which must get one version, or two readers', of whom the second must at some time get a newer one. Only removing the flags would end that.
