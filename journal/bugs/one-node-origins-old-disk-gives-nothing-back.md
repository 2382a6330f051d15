# A one-node origin's old disk gives nothing back

State: fixed

**Found by** a model that followed up a lead from reading the return of versions.

**How it showed.** The recovered node had the old one's address. The old node, started elsewhere, waited for ever to be called.

**Cause.** Only the origin called, and never its own address. 0.8.0 had removed the old node's tar.

**Fix.** A node that isn't called for 30 s writes a tar. A sole node also asks its own address for news of a recovery: the test showed that with no mirror it never heard of one. See [the design](../returns.md).

**Test.** `TestAnOldNodeThatNobodyCallsWritesATar`

**Cost.** A sole node asks its own address for a key list every 10 s.
