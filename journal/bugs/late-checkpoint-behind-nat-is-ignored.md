# A late checkpoint on a mirror with no address is ignored

State: open

**Found by** a model that tested keys, recoveries and wrong clocks.

**How it showed.** Such a mirror had a takedown and two revocations that a recovery had missed. They never came into force.

**Cause.** The origin fetches a late checkpoint from the mirror's URL.

**Fix.** None tried yet. The mirror could upload it.

**Test.** `TestKnownALateCheckpointBehindANATComesIntoForce`, expected to fail.

**Cost.** None.
