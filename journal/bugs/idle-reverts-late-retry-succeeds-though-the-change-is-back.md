# An idle revert's late retry succeeds, though the change is back

State: fixed

**Found by** a model that tried [the fix for idle reverts](idle-reverts-retry-is-refused.md), which caused it. No release has it.

**How it showed.** `revert 2` had nothing to change, and was killed. Version 1 expired, and 2's bad file was published again. The retry exited 0.

**Cause.** The fix reads version 2's paths, which needs version 1. An expiry was taken to mean that all the versions had gone, as it does for a revert that made one.

**Fix.** Where those paths can't be read, the whole folder is compared, as in 0.8.0.

**Test.** `TestAnIdleRevertsLateRetryStillSeesThatTheChangeIsBack`, seen to fail without the fix.

**Cost.** Such a retry is refused after any later version.
