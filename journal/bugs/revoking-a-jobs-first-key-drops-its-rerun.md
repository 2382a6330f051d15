# Revoking a job's first key drops its rerun

State: fixed

**Found by** a model that tested this release's fixes, before any release had it.

**How it showed.** A rerun under a second key was answered with the first key's revision. That key was then revoked and dropped, and the package was gone.

**Cause.** [Sharing ids](retried-job-with-its-own-key-undoes-a-revert.md) made one key's answer rest on another's revision. The model had the same mistake.

**Fix.** A rerun that asks for just the same adds its key to the revision, which then counts as revoked only if all its keys are. See [the design](../reruns.md).

**Test.** `TestLandingsIDsAndEmbargoesAgainstAModel`. The case failed before, and passes.

**Cost.** A log entry for such a rerun.

A rerun with other bytes doesn't stand for the revision, which may be a thief's. It exits 10, unless it has `--allow-rebuilt`.
