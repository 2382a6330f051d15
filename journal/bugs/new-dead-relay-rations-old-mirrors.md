# A dead relay has the origin ration mirrors of 0.4.0

State: partly fixed (not if eight or more relays all die while the origin has no leader)

**Found by** a model's independent test of the fix for [bug 81](081-starved-fleet-floods-origin.md). 0.4.0 doesn't have it.

**How it showed** The only relay died. None of eight mirrors on 0.4.0 had the next version after 60 s.

**Cause** The origin counted relays in the signed list, which keeps its last entries when there is nobody else to list.

**Fix** Before it refuses, a node asks the leader's register how many relays are alive, listed and able to sync. It goes by the list only while there is no settled leader.

**Test** `TestOnlyAFleetWithEnoughWorkingRelaysIsRationed`. The tester's script passes, in 7 s. `TestKnownOldMirrorsOutliveTheRelaysAndTheLeader` shows what remains.

**Cost** While it is refusing, a node asks the leader for the fleet's view once a second.

**For the changelog** Nothing: it was never released.
