# A job's `revert --of-id` undoes another job's version

State: fixed

**Found by** a model that tested this release's fixes, before any release had it.

**How it showed.** Two jobs of a matrix used their pipeline's id. The second was refused, and its revert deleted the first's package.

**Cause.** [The first fix for reruns](retried-job-with-its-own-key-undoes-a-revert.md) shared ids among all jobs with the same prefixes.

**Fix.** An id is shared only with a job that names the same paths. `--of-id` finds only what the key's own name has made, or has asked for again to the byte. See [the design](../reruns.md).

**Test.** `TestAJobIsKnownAgainByItsIDAndItsPaths`. The case failed before, and passes.

**Cost.** None.
