# `recover` on a node's backup discards that node's newer log

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** The node was still running, but its later grants and revocations were lost.

**Cause** A log with the same node ID was skipped.

**Fix** Every log is compared, and each node counts once towards a majority.

**Test** `TestARecoveryOnABackupTakesTheLogOfTheNodeThatItReplaces`. Seen to fail with the fix taken out. The tester's script passes.

**Cost** None.

**For the changelog** `recover` on a backup takes the log of the running node that it replaces.
