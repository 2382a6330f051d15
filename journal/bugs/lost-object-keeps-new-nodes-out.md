# An object that is lost everywhere keeps new nodes out

State: open

**Found by** a model that tested 0.6.0.

**How it showed.** After one bit rotted on a one-node origin, added nodes stayed "joining".

**Cause.** A node takes an entry or a snapshot only once every tree in it is whole.

**Fix.** Not built. The store keeps a ref only to a tree that it has sealed, so a new node has no way to hold a version with a hole. Skipping the version instead would let the node count for files that it lacks, and removing the old node would then lose the sound ones too. It needs a seal that records an object as damaged.

**Test.** `TestKnownANodeJoinsPastAnObjectThatNobodyHas`

**Cost.** None.
