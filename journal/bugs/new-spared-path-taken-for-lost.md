# What a checkout had spared is taken for lost after a recovery

State: fixed

**Found by** a model, reading [an earlier fix](new-exclude-ends-recovery-guard.md), and reproduced on the real programs.

**How it showed** A copy kept an ignored file that the repository had deleted, or a deleted folder that held one. After a `recover` that lost nothing, `checkout` exited 3
and named them. With such a file, each `publish` also exited 3 whenever others had published anything under the prefix.

**Cause** Every recorded path that the head lacks counted as possibly lost.

**Fix** One doesn't count if the last checkout spared it and it hasn't been published since. The repository had deleted it by then.

**Test** `TestWhatWasSparedBeforeARecoveryIsNotTakenForLost`, both parts seen to fail without the fix. `TestASparedFileThatWasPublishedAgainAndLostIsNamed` shows its bound.

**Cost** None.

**What failed, and wrong guesses** An ignored file that was checked out, and that others then changed, keeps the guard too, and `--base` doesn't end it. That is right: the
record is the same as if its own version of the file had been lost, and `--base` doesn't send an excluded file. `checkout --discard PATH` ends it.

**For the changelog** Nothing: no release had this.
