# Many grants at once time out at a far origin

State: fixed

**Found by** a model that started 200 mirrors on real machines, with the origin in three regions.

**How it showed.** Many of 200 `slipway grant mirror --timeout 10s` at once failed with "the origin made no progress".

**Cause.** One key's grants take turns, so that it can't fill the log. Each turn is a commit, or about 90 ms there, and those who waited were told of no progress.

**Fix.** They are told each time that a turn ends. So are revocations and listings, which share the queue.

**Test.** `TestGrantsThatQueueAtAFarOriginDoNotTimeOut`, seen to fail without the fix.

**Cost.** None. They still go one at a time.
