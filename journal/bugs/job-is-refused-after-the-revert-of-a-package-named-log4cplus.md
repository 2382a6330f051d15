# A job was refused after the revert of a package named log4cplus

State: fixed

**Found by** a model that tested this release's last fixes.

**How it showed.** Its siblings couldn't rewrite the indexes.

**Cause.** [The word log](jobs-rerun-with-a-zipped-log-undoes-the-revert-of-an-index.md) in its name made it a log.

**Fix.** A package manager's own kind of file is never one, and no digit may follow the word.

**Test.** `TestASiblingOfARevertedJobRewritesItsPackageManagersIndexes`.
