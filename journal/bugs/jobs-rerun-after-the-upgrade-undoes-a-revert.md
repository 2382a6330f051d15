# A job's rerun after the upgrade undoes a revert

State: fixed

**Found by** a model that tested this release's fixes, before any release had it.

**How it showed.** A job's key ran again what it had published on 0.8.0, which had been reverted, and that landed.

**Cause.** Its digests were now under its maker's name, and no longer matched.

**Fix.** A request is compared under both names.

**Test.** The case, which failed before, and passes. `TestAJobsOwnDigestIsTheOneThatRelease8Kept` checks only that the old digest is still made.

**Cost.** None.
