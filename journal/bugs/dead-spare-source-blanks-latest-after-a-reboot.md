# A dead spare source blanks `/latest` after a reboot

State: fixed

**Found by** a model that tested the fixes to mirrors' witnesses. No release has it.

**How it showed.** A current mirror with two `--source`s, one down, gave 503 after a reboot until that one returned.

**Cause.** Any one source may have been told of a version, so all must vouch, or answer.

**Fix.** A heartbeat that follows another, and is dated after the start, says what the origin's newest version is, whichever source brings it.

**Test.** `TestAHeartbeatEndsTheDoubtOfAMirrorWhoseSpareSourceIsDown`.

**Cost.** Up to a minute of 503, where 0.8.0 took one source's word at once.
