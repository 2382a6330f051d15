# A cache that uses up the inodes stays on its version

State: fixed

**Found by** a model that tested the mount, exports, caches and the reading commands on 0.8.0.

**How it showed.** Small files used up an ext4 disk's inodes when it was a third full. The cache then couldn't save its floor, and gave 503 for each new version.

**Cause.** It kept bytes free for its state, but no inodes.

**Fix.** It keeps 256 inodes free too.

**Test.** `TestACacheThatHasUsedUpTheInodesTakesANewVersion`.

**Cost.** One more `statfs` for each object that is saved.

**What failed, and wrong guesses.** Counting free inodes as blocks would have been one line, but would show a disk of large files as three quarters full.
