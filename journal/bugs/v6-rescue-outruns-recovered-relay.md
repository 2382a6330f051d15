# A starved mirror goes on at the origin after its relay has recovered

State: fixed

**Found by** a model that reviewed the tests which changed when plans replaced the mesh. `TestAStarvedMirrorStillPrefersAReadyPeer` had become a test of a reader.

**How it showed** On the scheduler's bench, a mirror that had been starved took 41 objects of 64 from the origin, beside a relay that filled its link. Up to eight such mirrors aren't rationed.

**Cause** A rescue lasts until hunger has fallen, which takes 1.5 s at best. All that while, each object from the origin let it take more.

**Fix** A rescue takes nothing from relays that are delivering. It still takes what none of them gave.

**Test** `TestARescueEndsAtItsFirstObjectIfTheRelayHasRecovered`, seen to fail without the fix.

**Cost** A burst from a relay pauses a rescue for up to 150 ms. The mesh asked the origin for nothing in this case, and a mirror now asks for one object.
