# 79. A mirror keeps retrying a target that nobody has

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A file of version 2 rotted at the origin. The mirror retried it, and renewed its hold, while version 3 was whole.

**Cause** It kept its target whenever the origin still had the root.

**Fix** It takes the newest version if each origin node that answers has said that it lacks one of the objects. A relay's refusal, a timeout or a busy origin moves nothing, so a
slow mirror doesn't chase versions.

**Test** `TestAMirrorGivesUpATargetThatTheOriginCannotSend`, seen to fail without the fix. `TestAMirrorKeepsItsTargetWhileTheOriginIsOnlyBusy` holds the other
side. The case passes.

**Cost** None.

**For the changelog** A mirror no longer stays on a version that the origin can't send when a newer one is whole.
