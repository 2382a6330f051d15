# `status --wait` passes a version under an uncommitted tail

State: fixed

**Found by** a model that tested recoveries before 0.7.0.

**How it showed.** A busy leader was cut off, the others acknowledged version N, and the old leader was recovered alone. `status --wait N` exited 0, though N's changes were nowhere.

**Cause.** It believed the old key's range, which also covers the uncommitted end of the recovered log.

**Fix.** It now also needs the origin to retain that version, or the last of its range. Uncommitted ones expire with the recovery. We first ended the range at the last certain version, but then an acknowledged version whose changes were kept was reported as given up, which a test caught.

**Test.** `TestANodeThatWasLeftBehindSavesAVersionWhoseNumberTheRecoveryHas`.

**Cost.** Once the versions from before a recovery have all expired, waiting for one exits 5.
