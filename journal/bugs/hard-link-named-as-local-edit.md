# After a killed checkout, a hard link is named as a local edit

State: fixed

**Found by** a model. It came with [the fix for a lost step log](new-undo-after-interrupted-checkout-dropped.md). No release has it.

**How it showed** Two files of a working copy were one inode. A checkout replaced the first and was killed. The next one exited 3, and named the second, which nobody had touched.

**Cause** With no sealed log, a file with its old content and a new change time is taken for one that its user put back. Taking one name from an inode gives the others a new change time.

**Fix** The change time alone counts for nothing if another step's path had the same inode, and no longer has its content. The inode, size and modification time must be as they were.

**Test** `TestAHardLinkThatAKilledCheckoutHadNotReachedIsNoLocalEdit`, seen to fail without the fix. It also puts the second file back, which stays a conflict.

**What failed, and wrong guesses** Ignoring the change time of every file is shorter. But ext4 reuses an inode's number at once, so `rm` and `cp -p` can give back all of the rest.
