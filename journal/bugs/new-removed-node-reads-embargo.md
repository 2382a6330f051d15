# A removed node's credential reads stages under embargo

State: fixed, and in no release

**Found by** a model, which read the origin's routes, and reproduced it on simulated nodes.

**How it showed** After `member remove`, that node's config still got a staged file from the leader by its hash. A release's checksums are often known before it.

**Cause** Any origin credential could use the peers' reader, on the ground that all it gave was public. Stages ended that.

**Fix** A node that the log lists as removed, or as left behind by a recovery, gets what the public does. One that is merely unknown may still read, since it may have joined while this node was down.

**Test** `TestARemovedNodeCannotReadWhatIsUnderEmbargo`. Seen to fail without the fix.

**What is left** A member that has not yet heard of the removal still answers, as does a recovered origin to a node that no log or config told it of.
