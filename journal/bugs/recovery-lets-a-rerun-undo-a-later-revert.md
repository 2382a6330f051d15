# A recovery lets a rerun undo a later revert

State: fixed, for reverts in the week after the recovery

**Found by** a model that read the fixes to reruns.

**How it showed.** A job with no `--id` undid a revert that was made after a recovery from a mirror. So did one whose changes were in a backed-up stage, and any after a second recovery.

**Cause.** [The guard](recovery-forgets-which-jobs-were-reverted.md#after-the-last-backup) looked only at reverts from before the recovery. It guessed which those were from the newest unnamed request, which a second recovery made wrong. Backups left out requests that had yet to land.

**Fix.** The state [records the versions](recovery-calls-a-version-reverted-that-never-was.md) whose requests are unknown, in place of that guess. A revert in the week after a recovery that kept any counts too, for files from before it. Backups keep staged requests' digests.

**Test.** `TestAJobFromBeforeARecoveryUndoesNoLaterRevert`. The case passes in its three forms.

**Cost.** After such a revert, publishes with no `--id` or under a job's key are compared with the head once more, until the version before it expires. The week keeps that from lasting for good.
