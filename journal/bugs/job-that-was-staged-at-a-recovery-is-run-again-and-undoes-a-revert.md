# A job that was staged at a recovery is run again, and undoes a revert

State: fixed

**Found by** a model that tested this release's fixes to recovery.

**How it showed.** A recovery from a backup kept a job's revision, which landed and was reverted. The job's rerun, under the new key that it needed, staged the file again.

**Cause.** A revision kept its request's name only under the job's own key, and not [the one that its maker's jobs share](../reruns.md).

**Fix.** It keeps both, and the request's digest.

**Test.** `TestAJobThatOnlyItsRevisionTellsOfIsKnownUnderAnotherKey`. The case failed before, and passes.

**Cost.** About 55 bytes in a snapshot for each such revision.
