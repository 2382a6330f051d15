# A rerun with a numbered package undid the revert of sources.list

State: fixed

**Found by** a model that tested this release's last fixes.

**How it showed.** A job whose `.deb` has the run's number brought the very same reverted `sources.list` or `index.html` back.

**Cause.** [Beside a package](job-that-rewrites-a-conda-pip-or-helm-index-is-refused-after-anothers-revert.md), nothing that may be an index counted, whatever its bytes.

**Fix.** That holds only for a package manager's own indexes, which the index check guards. Any other counts if it gets the reverted bytes.

**Test.** `TestARerunUndoesNoRevertHoweverItChangesTheFile`.
