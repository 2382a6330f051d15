# A closed store stays locked while a child process starts

State: fixed

**Found by** CI, once, on a machine at twice its load.

**How it showed** `TestARehearsalLeavesTheRealOriginAlone` stopped a node and started it again in the same process. The store's lock was still held.

**Cause** The lock belongs to the open file, and closing dropped it only with the last descriptor. Another test's child has a copy of each descriptor
between its fork and its exec. This is inferred: the failure wasn't repeated. The program itself opens a store once, so only tests could meet it.

**Fix** Closing unlocks first.

**Test** `TestAClosedLockIsFreeThoughAChildSharesItsFile`. Seen to fail without the fix.

**Cost** None.
