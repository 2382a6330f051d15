# A leader on 0.4.0 strands a node that returns from a spare machine

State: fixed

**Found by** a model's independent test of this round's fixes. The fix to bug 3 caused it.

**How it showed** The node answered 503 for as long as that leader lasted, while the leader showed a sound follower.

**Cause** It said that it was proven, by its mark, and then found in the log that it had run elsewhere. It waited for an entry to name it, but 0.4.0 names no boot that has ever said that it is proven.

**Fix** A node that stops being proven in this way takes a new boot id, of the same lineage. Its peers forget what the last one said.

**Test** `TestABootNeverTakesBackThatItIsProven` fails without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release had it.
