# Nodes that are cut off acknowledge rotations and takedowns

State: fixed

**Found by** a model, by reading; another reproduced it on three real nodes and a mirror.

**How it showed.** Two nodes had lost [their lease](../left-behind-lease.md) and refused to publish, but `takedown` and `rotate` exited 0. The third was then recovered from another copy of the admin's files. So the root key had signed two key lists with the number 2, and the takedown was only on nodes that advised an empty folder.

**Cause.** The lease bound only publishes. `takedown` trusts the admin's notes, which a recovery may not have, or may already have read. `revoke` waits only for listed mirrors, and such a leader soon lists none.

**Fix.** Such nodes refuse `rotate`, and the command asks before it signs anything. They still take a takedown, a lift or a revocation, since they may be the true origin and give the file meanwhile. But the command then exits 6, and says why.
In a cut's first 30 s these [can still be lost](022-left-behind-nodes.md), as a publish can.

**Test.** `TestAMajorityThatIsCutOffReplacesNoKeyAndWarnsTheAdmin`, seen to fail without the fix.

**Cost.** With a voter and most mirrors down, `rotate` needs `member remove` first. Revoking those mirrors takes 5 s and exits 6 for each, until the lease is back.
