# `status --wait` passes for a version that a recovery lost

State: fixed

**Found by** a model that tested the operator's tools on 0.6.0. Another found it again, as `status-wait-passes-a-lost-version`.

**How it showed.** `status --wait 2` exited 0 after a recovery without version 2, which gave 410 everywhere.

**Cause.** The wait compared numbers, and a recovery's numbers are above all lost ones.

**Fix.** When the head is of a later recovery than N, the wait reads the key lists, and exits 5 if no key's range has N.

**Test.** `TestAWaitFailsForAVersionThatARecoveryWentOnWithout` in `internal/operate/admin`.

**Cost.** A request for each key list in each poll, for such waits only.
