# `--delete` does nothing if the source still has the file, and nor does a revert with a mistyped prefix

State: fixed

**Found by** a model's independent test of the command line. 0.4.0 has both.

**How it showed** `publish tree --base N --delete bad.deb` exited 0 and left the file published, since the tree still had it. `revert N --prefix TYPO` exited 0 and undid nothing.

**Cause** Deletions come first, and the source then put the file back. And a prefix that no version has gives an empty set of changes.

**Fix** Deleting a file or symlink that the source has just as the base does exits 2, unless the `--id` has landed. A revert with nothing to undo exits 4 if neither the head nor its two versions have the prefix.

Refusing every path that is both deleted and given would stop jobs that replace a file or folder that way, and comparing with the head would stop their second run. So those still land, as the manual now says, and so does a folder that is replaced by its equal.

The first fix refused before it had looked for an interrupted run, so the retry of a job that replaces a file exited 2. Another tester found that. The check now comes just before the request is sent.

**Test** `void_requests.txt`, seen to fail without the fix. The tester's script passes. So was `TestTheRetryOfAJobThatReplacesAFileReportsItsVersion`, with the first fix.

**Cost** A job that deletes all its old files and gives all its new ones must leave the unchanged ones out of `--delete`, or use `--sync`.

**For the changelog** `--delete` of a file that the source still has, unchanged, is refused, and so is a revert under a prefix that doesn't exist.
