# A late checkpoint on a mirror with no address was ignored

State: fixed

**Found by** a model that tested keys, recoveries and wrong clocks.

**How it showed.** Such a mirror had a takedown and two revocations that a recovery had missed. They never came into force.

**Cause.** The origin fetched a late checkpoint from the mirror's URL.

**Fix.** A mirror that has no address, or fails the origin's check, asks whether its displaced checkpoint is wanted, and uploads it. A flag in the check-in's reply would have missed a mirror whose own grant was lost, since that gets no reply.

**Test.** `TestALateCheckpointBehindANATComesIntoForce`, which was an expected failure.

**Cost.** Two more calls. The mirror needs 0.7.0 and a key.
