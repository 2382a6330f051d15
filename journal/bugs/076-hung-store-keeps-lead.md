# 76. A node whose store hangs or fails keeps or takes the lead

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** With two sound nodes of three, publishes failed or waited for as long as the leader's store hung or failed. A damaged index gave exit 7.

**Cause** The store was probed only during an upload, and only by writing. A failed probe counted as an answer. A leader that had yet to apply its own entry
never stepped down. The errors of a damaged index were not known as the disk's.

**Fix** Every node probes its store each second: a synced write, and then a wait for the reads under way, which `disk.Health` sees through the store's file
system. Whoever Raft has elected gives way if that fails or takes 10 s and a majority of the others have room. A damaged or rebuilding index is answered with
`retry`, also in `missing` and a dry run.

**Test** `TestALeaderWhoseDiskIsLateGivesWay`, `TestAnIdleLeaderWhoseDiskFailsGivesWayAndSaysSo` and `TestAPublishOutlastsDamageToTheLeadersIndex`, seen to fail
without the fix. The five cases pass. In hung-reads-count-as-progress the publish exits 8 at its 10 s timeout, about when the lead moves.

**Cost** One small synced write a second on an idle node. A long recount or rebuild looks like a hung disk: it is no progress for a publisher, and moves the
lead only if the others are done.

**What failed, and wrong guesses** A read by the probe itself would come from the page cache, and so miss a disk that no longer answers.

**For the changelog** A leader whose store hangs, fails or has a damaged index now gives way, or has the publisher try again.
