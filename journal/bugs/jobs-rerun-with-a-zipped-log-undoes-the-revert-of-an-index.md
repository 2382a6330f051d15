# A rerun with a zipped log undid the revert of an index

State: fixed, but for other bytes beside another numbered archive

**Found by** a model that tested this release's fixes.

**How it showed.** A job that replaced `index.html` and added `logs/run-101.tar.gz` brought the reverted page back.

**Cause.** [An index didn't count beside a package](job-that-rewrites-a-conda-pip-or-helm-index-is-refused-after-anothers-revert.md), and any archive with a number in its name was taken for one.

**Fix.** Only a package manager's own kind of file does that. Beside any other archive an index may be rewritten, but not with the reverted bytes, and an archive with the word log in its path counts for nothing.

**Test.** `TestARerunUndoesNoRevertHoweverItChangesTheFile`.

**What remains.** A rerun that adds `results-102.zip` and gives `index.html` new bytes looks just like a sibling that adds a Helm chart or an sdist, and lands.

`TestKnownARerunBesideANumberedArchiveReplacesNoRevertedIndex` shows what remains.
