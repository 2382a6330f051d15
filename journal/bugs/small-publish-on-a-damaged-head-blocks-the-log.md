# A small publish on a damaged head blocks the log

State: fixed

**Found by** a model, as a lead; another reproduced it on three real nodes, twice in two runs.

**How it showed.** One node was dead, and a chunk of the head had rotted on the leader. The third came back, and [took the head without it](lost-object-keeps-new-nodes-out.md). A publish of another file then exited 8, and from then on the leader stepped down every 10 s. Even the publish that replaced the damaged file failed.

**Cause.** A small publish enters the log without waiting for a quorum to hold its tree. The leader could seal that tree, since a seal stops at what was sealed before. The follower could not.

**Fix.** While the leader knows of a damaged object, every publish waits for a quorum, as large ones do. One that leaves the hole in place fails alone, with exit 6, and one that mends it lands. The follower's requests are what show the leader its damage, so it knows in time.

**Test.** `TestASmallPublishOnAHeadThatNoFollowerHasWholeBlocksNothing`, seen to fail without the fix. With a file of one chunk it doesn't show, since the leader's own seal fails.

**Cost.** A small publish takes a round trip more while the leader has damage.
