# An object that is lost everywhere keeps new nodes out

State: partly fixed (not for the head)

**Found by** a model that tested 0.6.0.

**How it showed.** After one bit rotted on a one-node origin, added nodes stayed "joining".

**Cause.** A node took an entry or a snapshot only once every tree in it was whole.

**Fix.** If every member in touch, and some mirrors, have refused an object of a committed version for 10 s, the node takes the rest (`origin/lostobjects.go`). We first thought that this needed a new kind of seal. But the store already keeps a ref that has lost objects, and only had to be let into that state from the start.
The 10 s tell such a version from one that has just expired. A stand-in frame, flagged as damaged, was rejected unbuilt: a rebuild of the index might take it for sound.

Two things remain. The head must be whole, since the node could seal nothing on top of it; `status` says to publish the file again or delete it. And a stage with a lost object still keeps nodes out, since each later entry names a tree with the same hole before it is committed. Drop the stage.

The permanent record is now taken as a version is. We had feared that such a node would stop the record's next segments. But a trial showed that they stop anyway, once the damage is known: a new top node names every segment, and can't be sealed.
Later acts then stay in the state, which grows, and a version with over 128 KiB of paths loses them, until `recover`. That remains.
On real programs the same damage also kept a one-node origin from ever starting again, once `verify` had found it. It now starts.

**Test.** `TestNodesJoinPastAnObjectThatNobodyHas`, whose simpler form was an expected failure; the case. `TestANodeJoinsPastADamagedRecord`, seen to fail without its fix. Two expected failures showed the stage and the record's next segments.

**Cost.** None.

## In 0.8.0

A damaged record is closed as a volume, and [goes on in a new tree](../record-with-the-version.md#a-damaged-record). `TestADamagedRecordTakesNewSegments` was an expected failure.

## In 0.9.0

A stage's tree is taken with its hole too, once its entry is committed. We had feared that the stage's later entries would block the log, since the new node can't take them.
But a leader with a damaged object proposes nothing until a quorum holds the tree. So only that addition fails, and only where the new node is needed for a majority. Staging the lost file again mends every node.

By reading, a start also stopped checking the stages at the first that was beyond repair. It now checks each.

`TestNodesJoinPastADamagedStage` replaces the expected failure, and was seen to fail without the fix. It goes on to restart a new node beside a dead one, and to land both stages.
That such a stage took no additions [was fixed later](stage-with-a-hole-takes-no-additions-once-nodes-join.md).

**The head remains.** A node with a hole there could acknowledge no later version that keeps the file. So it would stop all publishing whenever a majority needed it, where now only the joining waits.
`TestKnownANodeJoinsPastADamagedHead` shows it.
