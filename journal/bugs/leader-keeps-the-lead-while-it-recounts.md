# A leader keeps the lead while it recounts

State: partly fixed (not for a lost pack on a lone node or a bare majority)

**Found by** a model that read 0.6.0's manual.

**How it showed.** Writes wait for a recount, which takes 12 s or more at 2 million files.

**Cause.** The leader gave way only after 10 s, as for a hung disk.

**Fix.** A store that has stalled the disk's probe for 2 s by a recount or a rebuild is now a problem at once, so the lead moves if a majority of the others has room. Recounting beside the writes was not tried: every seal is untrue meanwhile. So a one-node origin, or a bare majority, still waits. That nothing is freed under much damage is the safe choice, and stays.

**Test.** `TestALongRecountIsAProblemLongBeforeAHungDisk`. `TestKnownAStoreTakesWritesDuringARecount` shows the rest.

**Cost.** A change of leader for a recount of over 2 s.

## In 0.8.0

A leader with over 50,000 objects gives up the lead [before the recount begins](../upkeep-at-size.md#a-recount).

## In 0.9.0: a restored file

**How it showed.** When a taken-down file was published again, every server recounted at once, so no other node could take over. That needed no fault at all.

**Cause.** The sealed nodes with the file's old entries didn't count its content. The only way to raise a count was to clear them all.

**Fix.** `store/restore.go` reads the sealed nodes while writers carry on, as a takedown does, with the collector kept out. Nodes that are sealed meanwhile report themselves.
Then the counts rise and the entries come back in one step under the store's lock, so no count is ever too low. The content is marked public first, since it now lies beneath public nodes.
A store with an incomplete tree, a node that can't be read, or an old entry whose chunk list no order names, recounts as before.

| Weighed | Why not |
|---|---|
| Recount one node at a time | It needs the nodes to agree on turns, and does nothing for a lone node or a mirror. |
| Bring the entries back first, and let the takedown's partial recount set the counts | Counts would be too low meanwhile, and a purge trusts them. |
| Write the catalog before the checkpoint, as a takedown does | A crash between them would cost a full recount at the start. The other way round it only withdraws the file again. |

**Test.** `TestAFileIsRestoredWithNoRecount` and `TestVersionsThatAreCommittedDuringARestoreCountTheFile`, seen to fail with the recount, without the public marks, and without the reports.
The second first passed without the reports: it committed one version, early enough for the scan to find. It now commits one at each read.

**Cost.** One checkpoint. In `BenchmarkLife` with 2 million files, on four cores of an overloaded host, a restore took 2.1 s, for which no writer waits. A recount in the same run took 29.7 s.

**What is left.** A lost pack still makes every seal untrue, so its recount holds up writes. `TestKnownAStoreTakesWritesDuringARecount` shows that.
