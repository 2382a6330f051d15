# A mirror that restarts in its first copy gives a taken-down object

State: fixed

**Found by** a model's independent test of the fix for bug 63. 0.4.0 has it too.

**How it showed** A mirror was stopped during its first copy, and a file that it had fetched was taken down. It started again while the origin was slow, and
gave the bytes by hash until the origin answered.

**Cause** A mirror with no version didn't wait for orders at its start, as if it had nothing to give. It gives objects as soon as it has stored them.

**Fix** Every mirror asks for orders at its start, and requests wait for that.

**Test** `TestAMirrorRestartedInItsFirstCopyGivesNoObjectBeforeItHasAskedForOrders`, seen to fail without the fix. The tester's script and the case
restarted-mirror-serves pass.

**Cost** A new mirror makes one more request to each source. Its readers and peers wait for the answers, for up to 5 s if the origin is silent.

**For the changelog** A mirror that was stopped during its first copy could give a taken-down file by hash for a moment after it started again.
