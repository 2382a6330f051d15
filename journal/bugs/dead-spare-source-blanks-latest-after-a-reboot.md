# A dead spare source blanks `/latest` after a reboot

State: fixed

**Found by** a model that tested the fixes to mirrors' witnesses. No release has it.

**How it showed.** A current mirror with two `--source`s, one down, gave 503 after a reboot until that one returned.

**Cause.** Any one source may have been told of a version, so all must vouch, or answer.

**Fix.** A version or a heartbeat that is dated after the start says what the origin's newest version is, whichever source brings it.

That [gave a wrong answer](restored-mirror-takes-a-bursts-stamp-for-news.md), and was replaced: the live source now carries a question to the origin. The cost below is that of the first fix.

**Test.** `TestASiteWhoseSpareSourceIsDownAsksTheOriginThroughTheOther` and `TestHeartbeatsEndTheDoubtOfAMirrorWhoseSpareSourceIsDown`.

**Cost.** 503 until the next publish or heartbeat, where 0.8.0 took one source's word at once. If the restored machine's clock is set back too, one source's word counts, as in 0.8.0.

**What failed, and wrong guesses.** I first waited for two heartbeats. That passed my test, and missed the case's 45 s. So did one: heartbeats are signed every 30 s, but a mirror had none newer after 40.
