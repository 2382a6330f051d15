# A restored disk that fits its mark shows one version less

State: fixed

**Found by** the consensus simulator, once a model had made it [check what readers are shown](power-cut-beside-a-full-node.md#the-second-attempt). It was not shown on real nodes.

**How it showed.** A node was rolled back to a snapshot from between storing its last entry and learning that the entry was committed, and restarted at once.
It was proven, and answered from the entry before until it heard a peer. Nothing was lost.

**Cause.** The mark had the term, the vote and the last entry, which is all that a node promises its peers. What it has shown its readers follows the commit index.

**Fix.** The mark has that index too, and the node answers only once it has applied so far. Taking such a disk for altered was weighed. That would stop a lone node or a bare majority, though the log is whole.

**Test.** `TestADiskThatFitsItsMarkButKnowsOfFewerCommitsDoesNotAnswer`, seen to fail without the fix.

**Cost.** One field in the mark. A mark from 0.8.0 has none, and works as before.
