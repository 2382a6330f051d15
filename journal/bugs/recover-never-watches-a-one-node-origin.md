# `recover` never watches a one-node origin

State: fixed

**Found by** a model that followed up a lead from reading `recover`'s watch.

**How it showed.** On a spare machine that was cut off from the working origin, `recover` exited 0 within a second.

**Cause.** It passed over its own address.

**Fix.** Without a current log, it watches if any mirror has answered.

**Test.** `TestARecoveryOnAnEmptyFolderWatchesForAOneNodeOrigin`

**Cost.** 75 s for such a recovery, unless `--watch 0` is given.

It still asks no question about its own address. The answer would be the same in every recovery of one node, and every script would break. What that node has comes back through its mirrors, or [as its tar](one-node-origins-old-disk-gives-nothing-back.md).
