# A restart after failed syncs of the log leaves a node unproven

State: fixed

**Found by** a model's independent test of this round's fixes, as a lead. We then repeated it on the real programs.

**How it showed** A node's log failed its syncs for a few seconds, and its process was restarted. It counted as after a reboot, so with one other node down,
publishing waited for a vouch.

**Cause** An append whose sync fails can still be read from the file. The retries are whole rewrites that fail before their rename, and each moved the mark's `To`
on. The file was then at neither `From` nor `To`.

**Fix** Until a write succeeds, the mark also names the target of the first that failed. Safety never needed the wait: a node promises nothing past `From` until a
write succeeds, and a crash just after the first failure was always accepted on the same disk.

A file that is at none of the three still leaves the node unproven. That takes a later rewrite that fails after its rename, and then another that fails before.

**Test** `TestARestartAfterFailedSyncsNeedsOnlyAMajority`, seen to fail without the fix, and `TestACopyOfAFailedWriteIsOldOnceAnotherSucceeds`. With `strace`
failing the leader's syncs, the real programs stall without the fix and publish with it.

**Cost** One optional field in the mark.

**For the changelog** An origin node that is restarted after its log's syncs have failed counts towards a majority at once.
