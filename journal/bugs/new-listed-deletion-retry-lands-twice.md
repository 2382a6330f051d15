# The retry of a listed deletion isn't taken for one

State: fixed

**Found by** a model that tested this round's code independently. 0.4.0 has it too.

**How it showed** A working copy's `--paths-from` publish with a deleted path landed and was interrupted. Run again, it printed the head's number in place of its own. If the deletion had been
reverted meanwhile it exited 3, or with `--overwrite` deleted the file again. With `--base`, a list that named a folder with excluded paths landed again after a revert,
if that folder had changed or 0.4.0 had made the first run.

**Cause** The retry first entered the deletion in the record. The path was then neither on disk nor recorded, which in a list asks for a deletion. With `--base`, the receipt's digest covered what the head had in that folder.

**Fix** The deletions of an interrupted publish that had landed are kept beside the record until [that list succeeds](new-copy-forgets-which-run-was-interrupted.md), and a list with no `--id` doesn't repeat them.
The digest has the listed path in place of what is deleted beneath it.

**Test** `TestAListedDeletionAppliesOnceThoughUndoneSince`, `TestAListedDeletionsRetryGivesItsOwnVersion` and `TestAListedFolderWithExcludedPathsIsKnownAgainWhateverItHolds`, each seen to fail without the fix. The tester's script passes.

**Cost** A file beside the record, which 0.4.0 ignores.

**What failed, and wrong guesses** Passing over every listed path that a whole record lacks would drop the deletion of a file that another machine published, which is [bug 43](043-deletions-dropped.md).
The first fix also dropped the deletion of a job with another `--id`, as a model's test found. `TestAListedDeletionWithAnotherIDIsNoRetry` was seen to fail then.
A later tester found the same for a list with no id and other changes. If the path has come back, that is now a conflict, since a grown retry looks the same.
`TestAListWithNewChangesDropsNoRepeatedDeletion` was seen to fail without that.

**For the changelog** A retried `--paths-from --overwrite` could delete a file again after a revert.
