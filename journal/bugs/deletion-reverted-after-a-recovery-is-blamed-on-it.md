# A deletion that was reverted after a recovery was blamed on it

State: fixed

**Found by** a model that read [the last fix to reruns after a recovery](recovery-forgets-which-jobs-were-reverted.md#deletions-rebuilt-files-and-lost-versions). That had caused it, and no release has it.

**How it showed.** A file was made, deleted and restored, all after a recovery. A job could then not update it, nor another key delete it.

**Cause.** A deletion has no stamp. So one counted as unlogged if the recovery's version lacked the file, which it also does if the file came later.

**Fix.** A revert after the recovery is in the audit log, which says what it undid. It counts only if that reaches back past the recovery.

**Test.** `TestADeletionThatOnlyAMirrorKnowsOfUndoesNoRevertWhenItIsRunAgain`. It and the case failed before.

**Cost.** One look in the audit log for each such revert.
