# 3. An old data folder keeps a mark of its own

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A node was moved to another folder or machine, acknowledged a publish, and was later started on the folder that it had left. It was proven at once, elected a laggard, and the number was used again.

**Cause** A mark was named after its folder, and said nothing of other machines.

**Fix** A node has one mark on a machine, and locks it. For other machines, boots that are linked by a mark share a lineage, and nobody counts a lineage that
its log has left behind (`replica/lineage.go`). The last mark of 0.3.0 or 0.4.0 is carried over, unless another folder's is newer.
A node that finds its own lineage left behind saves that as a doubt, so a reboot doesn't open it to a vouch.

What remains needs a machine that was left and never rebooted. If the node was vouched for on the next machine, or two nodes of five return to
such machines at once, the nodes that are up hold no trace of it. The third is [a sole voter's](new-left-founder-ignores-its-config.md). A node that returns also answers reads from its old disk until it [hears a peer that knows](new-returned-node-offers-old-head.md). See [the design entry](../old-evidence.md).

[The check for copies](025-one-node-backup-reuses-numbers.md) doesn't help: the folder that was left is the original, and nothing on its machine has changed.

The nodes can't tell, but a mirror can. In each of these histories a member is absent, so a new leader that misses one now asks its mirrors first, as [a sole voter does](025-one-node-backup-reuses-numbers.md).
If one has a version that the leader lacks, publishing stops before a number is used again, and `recover` can take that version back. The same catches a wrong vouch. The loss remains if no such mirror answers within half a second.

**Test** `TestTheFolderThatANodeLeftIsAnOldDisk`, `TestASoleVoterWontLeadFromABackupAtAnotherPath`, `TestANodeRunsOnceOnAMachine` and
`TestAMarkProvesNothingOnceTheNodeHasRunElsewhere` fail on 0.4.0. Also `TestRandomHistoriesWithASpareMachine` and `TestMarksOfEarlierReleasesAreCarriedOver`.
The cases old-folder-keeps-its-mark and one-node-backup-at-another-path pass, and so does a spare machine on the real programs. A real cluster of
0.4.0, and one of 0.3.0, was upgraded at a bare majority with no vouch.
`TestAMajorityOnOldDisksAsksItsMirrorsBeforeItSigns` fails without the mirrors' check, and `TestASilentMirrorCostsABareMajorityLittle` bounds its cost.

**Cost** A new format of mark; going back to 0.4.0 looks like a reboot. One log entry after a vouch. Nodes on 0.4.0 don't check lineages.
Beside a member that has been absent for some seconds, a change of leader takes up to half a second more.

**For the changelog** An origin node that was started on a folder or machine that it had left could lose acknowledged publishes. If you ever did that, compare `/roots/N` on all nodes and a mirror. Marks are carried over by the upgrade.

## In 0.6.0

The text above was wrong that the vouched history can't be closed. A model reproduced it on 0.5.0, where version 2 was acknowledged twice.

**Fix** A mark lapses 70 s after its process ends, and a node that has moved takes a vouch only 75 s after its start. Marks of 0.3.0 and 0.4.0 are no longer read. [The design entry](../old-disks.md) has the options.

**Test** `TestAMarkProvesNothingOnceTheNodeWasVouchedForElsewhere`, `TestRandomHistoriesWithVouchedMoves` and `TestANodeThatWasVouchedForElsewhereDoesNotCountOnTheMachineThatItLeft`, each seen to fail without the fix.

**Cost** A stop of over a minute counts as a reboot. A moved node's vouch takes 75 s.

## In 0.7.0

**Two nodes of five** can't lose a publish, though this page said so. A model wrote a fix first: the leader would name a second lineage only once every voter had stored the first. But its test passed without it, as did 600 random histories with two travellers, so the fix was dropped.
The reason: take whichever of the two was proven first on its new machine. The entry that named it was stored by three of the other four, and the second traveller can only have been among them on its old disk. Any majority with the first therefore has a disk with that entry, and so has whoever it elects.
The claim was true only while a vouch could prove a moved node at once.

**A clone of a whole machine** had the same host name and machine id, so it took a vouch at once, while the original's mark was still good. Now any change of the kernel's boot makes a vouch wait, and the names are gone from `log/place`.

**Test** `TestTwoNodesOfFiveReturnToTheMachinesThatTheyLeft`, in which stock Raft loses an entry, and `TestRandomHistoriesWithSeveralSpareMachines`. `TestAVouchOnACloneOfTheMachineOutwaitsTheOriginalsMark` is the opposite of a test that 0.6.0 passed.

**Cost** After a reboot, a vouch is taken no sooner than 75 s after the node's start.

**A second reading,** by a model that wrote none of this: the argument about two nodes of five holds. `superseded` heeds the entry even before it is known to be committed, and a node that has it gives no vote to one that lacks it. It rests on no vouch being taken while an old mark lives.
