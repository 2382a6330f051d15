# A peer on an empty disk keeps a starting node from asking its mirrors

State: partly fixed (mirrors are asked only once, at a start)

**Found by** a model's independent test of the fix for [new-lone-node-serves-taken-down](new-lone-node-serves-taken-down.md). 0.4.0 gives the file too.

**How it showed** A node missed a takedown. It started while one peer was down and the other on an empty disk, and gave the file, though its mirror had the order.

**Cause** Every voter that answered counted towards the majority that makes it needless to ask the mirrors, proven or not.

**Fix** Only proven voters count.

The mirrors are still asked once. A node that reaches neither a member with the order nor, at its start, such a mirror serves what it has, like one that is cut off while it runs.
The tester's script shows that with `HOW=late`. Asking again would have a node that is already answering stop on a mirror's word. That was not tried, as no time was left to test it independently.

**Test** `TestAPeerOnAnEmptyDiskIsNoSignThatNothingWasTakenDown`, seen to fail without the fix. The tester's script passes.
`TestKnownALoneNodeHeedsAnOrderThatAMirrorShowsLater` shows what remains.

**Cost** Most starts now ask the mirrors, since a node is not yet proven in its first round. If one is silent, the node answers a second later.

**For the changelog** Known issue: an origin node that missed a takedown and can reach no other node gives the file, unless a mirror shows it the order as it starts.
