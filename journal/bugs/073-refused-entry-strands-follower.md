# 73. A publish that is refused in the log strands every node that must replay it

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A node that was down while a key was revoked in mid-publish, or that started on an empty disk after an interrupted publish was run again,
never caught up.

**Cause** The entry named a tree that no version kept. The other nodes freed the tree and kept the entry, and a follower can't take an entry without its tree.

**Fix** `replica.Apply` has the log compacted past any entry that names a tree and makes neither a version nor a segment of the record. That covers refused,
repeated and stale entries, so also a lift or rotation that races a publish. A log of 0.4.0 heals when it is replayed. `commit` also looks for an earlier
decision before each proposal.

**Test** `TestALaggardGetsPastAnEntryThatWasRefusedInTheLog`, seen to fail without the fix. The cases refused-publish-strands-follower and
rerun-publish-strands-new-disk pass.

**Cost** A snapshot, at most one a second, after each such entry.

**What failed, and wrong guesses** Comparing the entry's tree with the head's is not enough: a repeated request names the head's tree, and its entry outlasts
that version's.

**For the changelog** A refused or interrupted publish could keep a node that was down, or new, from ever catching up. It does so once the leader runs this
release.
