# A list's misspelt deletion is dropped

State: fixed

**Found by** a model that tested this round's code independently. 0.4.0 has it too.

**How it showed** A list named a deleted file as git quotes it, or with a space at the end. The index landed, the package stayed published, and the exit was 0. With `--base` there was no warning.

**Cause** Other spellings were tried only on the disk, where a deleted path never is.

**Fix** They are tried in the head too. With `--base`, a listed path that neither the tree nor the head has gets a warning, [as one given to `--delete` does](new-mistyped-delete-is-silent.md).

**Test** `TestAListsMisspeltDeletionIsRefused`, seen to fail without the fix. The tester's script passes.

**Cost** A lookup for each other spelling of such a path.

**For the changelog** `--paths-from` now refuses a deleted path that is quoted or otherwise plainly misspelt. It used to leave that file published.
