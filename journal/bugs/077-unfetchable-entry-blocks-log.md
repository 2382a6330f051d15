# 77. An entry that no majority can fetch blocks the log

State: partly fixed (a follower can still die between its fetch and the entry)

**Found by** a model's independent test of 0.4.0.

**How it showed** With one node dead and the other follower too full for one publish, no version expired, no admin command worked and the lead changed every 8
s, for good.

**Cause** The leader proposed the entry although too few followers had fetched its tree.

**Fix** Nothing that names a tree is proposed until a quorum holds it: a first verdict, one that is decided afresh, or a segment of the record. Otherwise the
publisher gets `retry`, with what each follower said. The client counts work that keeps ending so as no progress, and exits 6 at its timeout.

If the only follower with room dies after its fetch and before the entry, the log still waits until it is back or the other has room. That takes two faults of
three nodes, one of them within that moment. The leader can't simply take the entry back, as the dead node may hold it.
It does know that it never committed the entry, so it could step down and vote as if its log lacked it, and the full follower could then overwrite it. That would be a second exception to Raft's rule for votes,
where a mistake loses publishes, to end a stall that needs two faults. It was not tried.
Asking the followers again just before the entry would only move the moment: one can die after any answer. Letting the full follower store the entry without its objects would commit a publish that is on one disk.

**Test** `TestAPublishThatNoMajorityCanStoreBlocksNothing`, seen to fail without the fix. The case unfetchable-entry-blocks-log passes.
`TestAFollowerThatDiesAfterItsFetchLeavesTheLogOpen` shows what remains.

`TestALeaderThatLostAnUnacknowledgedUploadBlocksNobody` relied on a lone leader proposing. Its followers now fetch the tree, die before the entry, and lose the
tree. Its checks are the same.

**Cost** A publish that another overtook takes one more round trip with the head locked. A publisher of 0.4.0 may go on trying past its timeout while no
majority has room.

**For the changelog** A publish that no majority had room for blocked the origin for good. It now fails alone, with exit 6.

## In 0.7.0

A model weighed two more designs, and built neither.

| Option | Why not |
|---|---|
| Two entries: any voter stores the first, and the second publishes or cancels it | The second names no objects, so it could commit on the leader and the full node. It is what the wait for a quorum's fetch already is, less the follower's check at the entry. The restart rule relies on that check: a follower that lost its disk after the fetch would leave the version on one. |
| The leader appends a cancellation, and a follower that sees both skips the fetch | Followers learn commits in prefixes. One could apply the entry before the cancellation reaches it. |

It takes one full node and one dead one, so most of three, and it ends when either is mended.
