# A publish that withdrew its own request exits 1

State: fixed

**Found by** `slipway-lab faults --far --stages --seed 820004`, on a machine that was short of processors.

**How it showed** A `cp` that had waited for a minute, across elections and a rotation, exited 1 with "the request was withdrawn by a later run". There was no later run.
Nothing had landed, so the verdict was true, but a job that retries only on exits 6 and 8 would have stopped.

**Cause** The refusal of a settled request had no kind, since only a dead run's request was expected to be settled. But a run settles its own when a copy goes unanswered,
and sends it again if it has since heard of a later key list. That path was read from the code: the run was not reproduced.

**Fix** The refusal is `unavailable`, which exits 6.

**Test** `TestRetriesRevertsAndNoOps`, seen to fail without the fix.

**Cost** None.
