# A dead relay has the origin ration mirrors of 0.4.0

State: fixed

**Found by** a model's independent test of the fix for [bug 81](081-starved-fleet-floods-origin.md). 0.4.0 doesn't have it.

**How it showed** The only relay died. None of eight mirrors on 0.4.0 had the next version after 60 s. After the first fix, twelve still waited 30 s when nine relays died together, until the register
had noticed. With no leader they would have waited minutes.

**Cause** Mirrors of 0.4.0 can't say that they have no peer, and were rationed whenever the origin believed that relays were there.

**Fix** They are refused only while more than eight newer mirrors [show that they are starved](../ration.md#who-counts-as-starved). The twelve now take 6 s.

**Test** `TestOldMirrorsOutliveTheRelaysAndTheLeader` and `TestCopiesAreRationedOnlyAmongMany`, both seen to fail without the fix, and `TestMirrorsThatShowNoStarvationAreRationedWithThoseThatDo`.
The tester's script passes.

**Cost** A fleet that is all on 0.4.0 isn't rationed, as it wasn't before the origin's upgrade. The test that held such a fleet to three copies a node now holds a mixed fleet to that.

**What failed, and wrong guesses** Asking the leader how many relays work was too slow, since a relay must be silent for a while before it counts as dead.

**For the changelog** Nothing: it was never released.
