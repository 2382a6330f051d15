# The record says that a recovery which left files out changed nothing

State: fixed

**Found by** a model that tested the operator's tools, in changes made since 0.6.0.

**How it showed.** `log --all` listed no path for the recovery.

**Cause.** The act compared the pruned tree with itself.

**Fix.** The act lists the paths that `recover` left out. The first fix only called them unknown, on the wrong guess that listing them needed the damaged tree. They are still unknown if a folder's listing was lost, since the names went with it.

**Test.** `TestOneBadBitInTheOnlyBackupCostsOneFile` and `TestARecoveryThatLeftFilesOutDoesNotSayThatItChangedNothing`.

**Cost.** None.
