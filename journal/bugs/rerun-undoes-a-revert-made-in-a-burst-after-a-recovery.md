# A rerun undid a revert that was made in a burst, after a recovery

State: fixed

**Found by** a model that read [the fix to its own find](long-mended-file-is-refused-after-a-recovery.md).

**How it showed.** After 20 quick publishes of one file, a revert's version expired, and the origin was recovered from a mirror. The reverted job's rerun landed.

**Cause.** The restored file's stamp was over five seconds past the revert's date, so it passed for a later one. Five was a guess.

**Fix.** A stamp is near its version's date, or a second past its parent's. So the dates of the versions before the revert bound its stamp.

**Test.** `TestARevertThatCameInABurstIsHeldAgainstARerunAfterARecovery`. It and the case failed before.

**Cost.** After a busy hour that bound is loose, and a file that was mended soon after its revert needs `--allow-undo` once.
