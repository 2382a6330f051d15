# A job that ran repo-add was refused after another's revert

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** A sibling of a reverted job exited 2 for `core.db.tar.gz.old`.

**Cause.** Both keep the same earlier database there, and an index that becomes what the reverted version had counted as its rerun.

**Fix.** [It doesn't if that version brought a package](job-that-rewrites-a-conda-pip-or-helm-index-is-refused-after-anothers-revert.md).

**Test.** `TestASiblingOfARevertedJobRewritesItsPackageManagersIndexes`.
