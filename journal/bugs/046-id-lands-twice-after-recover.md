# 46. After `recover`, an `--id` lands twice

State: partly fixed (where no log, checkpoint or root of 0.5.0 has the id)

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A job whose version had been reverted ran again with the same `--id`, and undid the revert.

**Cause** A root didn't say which request made it, so versions taken from a mirror came without their names.

**Fix** Roots carry the latest ids, and `recover` restores them, so the job returns its version. [Where it can't](new-new-id-refused-for-good-after-recover.md), it notes the changes that those versions made and then undid. A named publish that would make one again [exits 1](new-new-id-refused-for-good-after-recover.md)
(`origin/redo.go`). While the head still shows a job's changes, running it again changes nothing anyway. [A later find](new-id-relands-after-later-revert.md) made it note all their changes.

**What remains** Only where no root gives the id. If the second run makes other bytes, nothing tells it from a new job. The name was only on the lost disks. If every mirror skipped both its version
and the revert, nothing at hand shows the change either. See [the options](../recovery.md#ids-that-a-recovery-loses).

**Test** `TestARecoveryFromAMirrorTellsNewIDsFromUsedOnes` and `TestARecoveryKeepsTheIDsOfVersionsThatTheMirrorSkipped`. With a mirror that drops the ids, `TestAnIDThatARecoveryLostDoesNotUndoItsRevert`, and `TestARecoveryThatKeepsDamagedFilesStillGuardsLostIDs`, since at first `--without damaged-files` skipped the notes. Seen to fail with the fix taken out. The case id-lands-twice-after-recover passes.
`TestAnIDThatARecoveryLostDoesNotLandWithOtherBytes` and `TestKnownAnIDThatOnlySkippedVersionsShowDoesNotLandAgain` are expected failures, with such a mirror.

**Cost** The state holds a digest of each change, which [0.4.0 refuses to read](new-old-member-drops-notes-of-lost-ids.md). A new job that puts the same bytes back at such a path is refused too.

**For the changelog** After a recovery from mirrors, a job with an `--id` returns its version, or at least no longer redoes a change that had been undone.

## In 0.6.0

In 0.5.0 any `--up-to` was taken for a theft and dropped every id, though `recover` itself advises that flag. Now it only gives versions up, and a theft is `--stolen`, under which such ids are refused.
Ids come from the checkpoint, so a job gets its version whatever bytes it makes, and whichever versions the mirrors skipped. The comparing of changes is deleted. So where no source has the id, as with only mirrors of 0.4.0, or of 0.5.0 once the origin is upgraded,
the job lands again even if it undoes a revert, and `recover` counts those versions. `e2e/keptid_test.go` has the tests, with `TestKnownAnIDThatNoCheckpointHasDoesNotLandAgain` as an expected failure.
That is a step back from 0.5.0, which refused such a job if it made the same bytes. Of the tests named above, those with a mirror that drops the ids went with the mechanism.
