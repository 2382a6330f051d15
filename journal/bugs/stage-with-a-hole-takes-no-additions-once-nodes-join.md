# A stage with a lost object takes no additions once nodes have joined

State: open

**Found by** a model that read [the fix that lets those nodes join](lost-object-keeps-new-nodes-out.md#in-090).

**How it showed.** A staged file rotted on a one-node origin, and two nodes joined. Every addition to that stage then exited 6, and so did `stage remove` of the file. Three nodes on which the file had rotted took both.
Publishes and other stages go on. Staging the file again ends it, and so does dropping the stage.

**Cause.** A node with rot keeps its seals above the object. One that has joined has none, so each new tree of the stage needs the object. It takes a hole only once the entry is committed, and a majority now needs it before.

**Fix.** None. Two were worked out on paper, and neither was built:

| Design | What stands in the way |
|---|---|
| Take an uncommitted tree that lacks only what the stage lacked already, and what the leader refuses | The leader, the prefetch, the entry's fetch and a start's check of its log would each need that rule. Without the last, a start would take an acknowledged entry for one that can never commit. |
| Give the lost object a damaged entry in the index, so that the node is as one with rot | A lost pack must never come to look like rot, since [a start waits less for that](restart-stalls-past-a-lost-object.md#in-090). It doesn't help for a lost manifest node. It would also let nodes join past a damaged head. |

The earlier fix stays, since its bug was worse: for as long as such a stage was open, no node could join or come back on a new disk.

**Test.** `TestKnownADamagedStageTakesAdditionsOnceANodeHasJoined`; [the case](../experiments/cases-0.9/stage-with-a-hole-takes-no-additions-once-nodes-join).
