# 23. A node with another history counts as a follower, and can lead

State: fixed

**Found by** a model that was reproducing the known bugs of 0.4.0.

**How it showed** A founder with a version 1 of its own rejoined, was shown as a follower, made majorities for versions that it never had, and took the head back to 1 when it led.

**Cause** Raft matches entries by term and index, and both histories had a term 1.

**Fix** Every envelope has a sample of where its sender's log names boots, which the receiver compares before raft sees anything (`replica/fork.go`). Nodes that differ
ignore each other. One that is outvoted, or meets a node that its log doesn't know, stops for good and says so. A snapshot that contradicts a node's head stops it too,
which covers forks from before the upgrade's record begins. `recover` prefers any log to a forked one.

**Test** `TestAFounderWithAHistoryOfItsOwnIsFoundOut` fails on 0.4.0, and `TestOldDisksThatWereVouchedForDoNotMergeWithTheCurrentOne` never ends there. Also
`TestASnapshotWithAnotherVersionOfOneNumberIsAFork`. The simulator fails any history in which a node reports a fork. The case forked-node-counts-as-follower passes.

**Cost** 28 bytes in an envelope, about 45 in a greeting, and up to 50 KB in a snapshot, all of which 0.4.0 ignores. With a peer on 0.4.0 only terms are compared. A fork that 0.4.0 has already merged is found only if that node is sent a snapshot that contradicts it.

**What failed, and wrong guesses** At first each side had to find the difference for itself. The one with the shorter log may have nothing to compare, so the other now tells it.

Takedown orders and announcements went round the check at first: see [their page](new-fork-spreads-its-orders.md).

**For the changelog** An origin node that has published a history of its own no longer counts, and `status` says what to do. Before upgrading, check that `/latest` is the same on all nodes, and start any that is stuck on an empty folder.
