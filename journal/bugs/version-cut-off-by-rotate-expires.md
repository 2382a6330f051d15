# A version that `rotate` cut off expires on its only mirror

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** A one-node origin was rotated on an old disk. `recover` ran after the retention, and could save nothing of the lost version.

**Cause.** A mirror expired it like any other, and the origin's problem ended once its number was used again.

**Fix.** A mirror keeps such a version, unserved, until the next recovery, and `status` lists the problem for as long. To make `rotate` wait for every mirror would block it in any real fleet.

**Test.** `TestAVersionThatARotationCutOffOutlastsItsRetention`.

**Cost.** A thief's versions stay on the disks of the mirrors that took them, until `recover --stolen` runs.
