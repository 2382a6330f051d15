# A killed job is told a version that a recovery lost

State: fixed

**Found by** a model that tested recorded histories under faults.

**How it showed** A job (with --id, or --base) that was killed just after landing, and whose version a `recover` then lost, exits 0 and prints the lost number when it is run again; its package is in no version.

**Cause** Its receipt kept an outcome for good.

**Fix** An outcome from before a recovery is settled again. If the origin can't tell, a job with an id is sent, and one without is refused.

**Test** `TestAnInterruptedJobLandsAgainIfARecoveryLostItsVersion`.

**Cost** None.
