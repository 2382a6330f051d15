# Many rotations let left-behind nodes acknowledge

State: fixed

**Found by** a model that compared the limits of the state with those of the messages.

**How it showed.** After 420 rotations a builder read a recovery's key list, and believed the old nodes all the same.

**Cause.** Publishers and mirrors dropped a list of over 32 KiB in silence.

**Fix.** A publisher shows a list of any size by the `fence` call. A mirror sends a long one until a leader of that epoch has answered.

**Test.** `TestAPublisherStopsOldNodesWithAKeyListOfAnyLength`

**Cost.** None.
