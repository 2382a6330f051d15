# Nodes that a recovery left behind acknowledge publishers who can reach the recovered node

State: fixed, and in no release

**Found by** its author, as a trade for speed, and reproduced by a model on the real programs.

**How it showed** A node was cut off and frozen, and one publish waited for it. It was then recovered, 150 ms from the publishers.
The other two acknowledged four more publishes, which the recovered origin lacked. Before group commit, all five went to the recovered node.

**Cause** One publisher's fruitless wait excused all others for five minutes. They still asked, but had their acknowledgement before the answer came.

**Fix** The shared wait is deleted. [The alternatives](../group-commit.md#a-silent-node) all take some healthy server for a silent one.

**Test** `TestAPublisherHearsOfARecoveryOnAMemberThatWasSilentToTheLast`, in place of the test that required the shared wait.

**Cost** 2 s for each publish while a member is silent. The lab's `silent` row hid that: it ended before the leader had missed the member. It now waits first.
