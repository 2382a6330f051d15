# A clock that is set back lets a landing undo a revert

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A file was staged while the clock was fast. A revert after the correction was missed.

**Cause.** The landing read the audit log back only as far as the first revision's time.

**Fix.** It reads back to that revision's version. For a revision of 0.8.0 it goes by the revision's act, and by the time only past a recovery or a damaged segment. See [the design](../accepted-versions.md).

**Test.** `TestARevertIsFoundWhateverTheAuditLogHasLost`, and the clock steps of `TestLandingsIDsAndEmbargoesAgainstAModel`.

**Cost.** None.
