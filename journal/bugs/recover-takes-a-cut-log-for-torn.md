# `recover` didn't ask about a log that had lost its end

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** With the only log cut in half, it dropped an acknowledged stage. It said so only afterwards, when a backup could no longer be added to that run.

**Cause.** A log counted as damaged only if a sound record followed the bad one. Otherwise it passed for a write that a power cut tore.

**Fix.** By a model. The node's own log also counts as damaged if it ends in a bad record, and its store has a checkpoint from beyond the best log. One that is cut exactly between records looks like any old log.

**Test.** `TestARecoveryAsksAboutALogThatLostItsEnd` in `e2e`, seen to fail without the fix.

**Cost.** None.
