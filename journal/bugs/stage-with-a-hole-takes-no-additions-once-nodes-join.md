# A stage with a lost object took no additions once nodes had joined

State: fixed

**Found by** a model that read [the fix that lets those nodes join](lost-object-keeps-new-nodes-out.md#in-090).

**How it showed.** A staged file rotted on a one-node origin, and two nodes joined. Every addition to that stage then exited 6, and so did `stage remove` of the file. Three nodes on which the file had rotted took both.
Publishes and other stages go on. Staging the file again ends it, and so does dropping the stage.

**Cause.** A node with rot keeps its seals above the object. One that has joined has none, so each new tree of the stage needs the object. It takes a hole only once the entry is committed, and a majority now needs it before.

**Fix.** A node that keeps a stage's tree with a hole fetches just what the next tree adds, and keeps that with the same hole (`replication/holes.go`). It acknowledges only when the new revision is whole.
The leader, the prefetch, the entry's fetch and a start's check of its log each call that one function. Without the last, two nodes that restart with such an entry never count again.

**Not built.** To give the lost object a damaged entry in the index would make a lost pack look like rot, for which [a start waits less](restart-stalls-past-a-lost-object.md#in-090). To leave the file out of the next tree would free its sound chunks, which a backup could still complete.

**Test.** `TestADamagedStageTakesAdditionsOnceNodesHaveJoined` replaces the expected failure, and failed with any of the first form's four calls left out. Its first three forms, which stopped the nodes just after an addition, never reached the last. [The case](../experiments/cases-0.9/stage-with-a-hole-takes-no-additions-once-nodes-join) passes.

**Cost.** Each addition to such a stage lists its revisions. At first it also asked for the lost object, which [stalled beside a frozen node](stage-with-a-hole-holds-up-all-publishing-beside-a-frozen-node.md).
