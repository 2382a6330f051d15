# A job's rerun replaced a reverted keyring or index.html

State: fixed

**Found by** a model that read the newest fix to jobs' ids.

**How it showed.** A rerun under a new key replaced a reverted `archive-keyring.gpg`, `index.html` or `sources.list` again.

**Cause.** Jobs with one id may share indexes, and the guard took those from a kind of name that was made wide for the redirector.

**Fix.** They share only package managers' indexes, lists of hashes, and the signatures of both.

**Test.** `TestARerunUndoesNoRevertHoweverItChangesTheFile`. The case failed before, and passes.

**Cost.** At first that [refused siblings](job-that-rewrites-a-conda-pip-or-helm-index-is-refused-after-anothers-revert.md) which rewrite other indexes.
