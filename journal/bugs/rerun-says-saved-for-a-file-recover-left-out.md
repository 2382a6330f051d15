# A rerun says that a file is saved which `recover` left out

State: fixed

**Found by** a model that tested the operator's tools, in changes made since 0.6.0.

**How it showed.** `recover --without damaged-files` said to publish a file again. The job's rerun exited 0, and no version had the file.

**Cause.** Ids counted as landed whenever the head descended from their versions.

**Fix.** After such a recovery every earlier id is in doubt, and is refused.

**Test.** `TestNoIDCountsAsSavedOnceARecoveryHasLeftFilesOut`.

**Cost.** Reruns of jobs that lost nothing are refused too, with the advice to look at the head.
