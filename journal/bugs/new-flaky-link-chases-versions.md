# A mirror on a link that drops chases versions

State: fixed

**Found by** a model's independent test. 0.4.0 has it too.

**How it showed** A slow mirror whose link was down for 6 s in every 18 moved to the newest version at each outage, and never finished one.

**Cause** It kept its target after a failure only if the origin answered. With no answer from anyone it took the newest version. Since the fix for bug 79, one
origin node's refusal would do the same, though the others had the object and were only out of reach.

**Fix** `nextTarget` keeps the target unless there is a reason to leave it. Without the origin it moves to a later version only if a source has refused an
object, another answer offers that version whole, and the origin still doesn't answer after that. The origin lacks an object only if each node that answers
for the target has refused one.

**Test** `TestAMirrorKeepsItsTargetThroughAnOutage` and `TestOneOriginNodesRefusalMovesNoTarget`, seen to fail without the fix.
`TestWithoutTheOriginTakesWhatAPeerThatSkippedTheTargetHolds` holds the other side. The tester's script passes, with connections reset and with packets dropped,
and so do the cases of bugs 78 and 79.

**Cost** A few more small requests to the origin before a jump that follows a failure.

**For the changelog** A slow mirror whose link dropped now and then gave up its target at each outage, and could stay behind for good.
