# An object that is lost everywhere keeps new nodes out

State: partly fixed (not for the permanent record or a stage)

**Found by** a model that tested 0.6.0.

**How it showed.** After one bit rotted on a one-node origin, added nodes stayed "joining".

**Cause.** A node took an entry or a snapshot only once every tree in it was whole.

**Fix.** If every member in touch, and some mirrors, have refused an object of a committed version for 10 s, the node takes the rest (`origin/lostobjects.go`). We first thought that this needed a new kind of seal. But the store already keeps a ref that has lost objects, and only had to be let into that state from the start.
The 10 s tell such a version from one that has just expired. A stand-in frame, flagged as damaged, was rejected unbuilt: a rebuild of the index might take it for sound.

Two things remain. The head must be whole, since the node could seal nothing on top of it; `status` says to publish the file again or delete it. And a stage or the permanent record with a lost object still keeps nodes out, since each later entry names a tree with the same hole before it is committed. Drop the stage; for the record, `recover` takes the longest whole copy.

**Test.** `TestNodesJoinPastAnObjectThatNobodyHas`, whose simpler form was an expected failure; the case. `TestKnownANodeJoinsPastADamagedRecord` shows the rest.

**Cost.** None.
