# A job that is run again with a new key is dropped

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** The rerun was answered with a revoked key's revision, which the admin then dropped.

**Cause.** The id's lookup didn't ask whether its revision could still land.

**Fix.** An id is free while only a revoked key's revision has it. See [the design](../reruns.md).

**Test.** `TestLandingsIDsAndEmbargoesAgainstAModel`. The case failed before, and passes.

**Cost.** None.
