# A node on a full disk stops with an error

State: fixed

**Found by** a model that ran the checks in a fresh clone.

**How it showed.** `TestALostFollowerDoesNotHoldUpAStagesBuilders/full_1` failed 3 times in 300, with "recover from a failed sync: start a pack: no space left on device".

**Cause.** Closing the store tried to mend a failed sync, which needs room.

**Fix.** A full disk no longer fails the close. The test then passed 300 times in 300.

**Test.** The tests of a store that closes, and a node that stops, on a full disk.

**Cost.** None.
