# A dead relay has the origin ration mirrors of 0.4.0

State: fixed

**Found by** a model's independent test of the fix for [bug 81](081-starved-fleet-floods-origin.md). 0.4.0 doesn't have it.

**How it showed** The only relay died. None of eight mirrors on 0.4.0 had the next version after 60 s. After the first fix, twelve still waited 30 s when nine relays died together, until the register
had noticed. With no leader they would have waited minutes.

**Cause** Mirrors of 0.4.0 can't say that they have no peer, and were rationed whenever the origin believed that relays were there.

**Fix** They are refused only while more than eight newer mirrors [show that they are starved](../ration.md#who-counts-as-starved). The twelve now take 6 s.

**Test** `TestOldMirrorsOutliveTheRelaysAndTheLeader` and `TestCopiesAreRationedOnlyAmongMany`, both seen to fail without the fix, and `TestMirrorsThatShowNoStarvationAreRationedWithThoseThatDo`.
The tester's script passes.

**Cost** A fleet that is mostly on 0.4.0 [may not be rationed](081-starved-fleet-floods-origin.md), as it wasn't before the origin's upgrade. The test that held an old fleet to three copies a node now holds a mixed one to that,
if nine upgraded mirrors are starved at the node. The fix also dropped the check that old mirrors are served in the end, which a reviewing model noticed. `TestMirrorsWithNoNumberAreRationedButNotStarvedForGood`
restores it, and fails if they are refused outright while others are starved.

**What failed, and wrong guesses** Asking the leader how many relays work was too slow, since a relay must be silent for a while before it counts as dead.

**For the changelog** Nothing: it was never released.
