# 46. After `recover`, an `--id` lands twice

State: fixed, except for an id that no surviving log or checkpoint has, for which no fix is possible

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
Ids come from the checkpoint, so a job gets its version whatever bytes it makes, and whichever versions the mirrors skipped. The comparing of changes is deleted.

For a time that left nothing where no source has the id, as with only mirrors of 0.4.0, or of 0.5.0 once the origin is upgraded: the job landed again, and could undo a revert. 0.5.0 had refused it if it made the same bytes.

**Fix** A recovery that keeps versions which no log or checkpoint reaches says so in its checkpoint, which passes that on to a later recovery. For a week the origin then refuses an unknown id that would
make a version, whatever its bytes, unless it ends in `@` and that recovery's version, as in 0.5.0 (`origin/state/lostids.go`).

| Option | Verdict |
|---|---|
| A question, `--without ids` | The admin often has no better source, and the rerun would still land. |
| Refuse for good | Every script would keep an ending for ever, which is [a bug that we had](new-new-id-refused-for-good-after-recover.md). |
| Refuse whenever any id is unknown | A checkpoint has the last 10,000, so every recovery of an old repository from mirrors would stop its jobs for a week. |
| Refuse only the publishers of those versions | Mirrors skip versions and let them expire, so the names are seldom all known. |
| **Refuse for a week, where no checkpoint reaches** | Chosen. It is one comparison, and covers a rerun with other bytes, which 0.5.0 let through. |

**Cost** For that week every new job with an `--id` must be given the ending. An old job that is given it lands. After the week a rerun with the same bytes lands, which 0.5.0 refused.

**Test** `TestAnIDThatNoCheckpointHasDoesNotLandAgain`, which was an expected failure, and `TestUnknownIDsAreRefusedForAWeekIfRecentOnesWereLost`. Seen to fail without the fix.
Of the tests named above, those with a mirror that drops the ids went with the old mechanism.

## In 0.7.0

Two kinds of id still landed again at once: one older than the checkpoint's 10,000, and one that had waited in a stage for 20,000 requests.

**Fix** An id that leaves the ring goes into a Bloom filter in the checkpoint, and `recover` adds every checkpoint's filter to the origin's. A landing takes the ids from its revisions if their outcomes are forgotten.
The upgrade fills the filter from the origin's own. The permanent record answers for such an id only if no recovery gave its version up or left files out.

| Option | Verdict |
|---|---|
| Every id, exactly | 40 bytes each reaches the checkpoint's limit. |
| A filter with all of an id's bits in one block | One changed record a publish, not eight. But the ids that 0.6.0 has forgotten exist only in its filter, which can't be converted. |
| **The origin's own filter, in blocks of 64 bytes** | Chosen. |

A thief could sign a full filter, which would refuse every new id. So a doubted one counts only while the result is under a third full.

**Test** `TestAnOldIDDoesNotLandAgainAfterARecovery`, seen to fail without the fix.

**Cost** Beyond 10,000 ids, up to 600 more bytes in an announcement, and up to 1.2 MB in a checkpoint.

**What remains** An id that survives nowhere: the newest versions came only from mirrors of 0.5.0, or the origin was lost while on 0.6.0 with over 10,000 ids. `recover` counts those versions.
[No rule is right](../recovery.md#ids-that-a-recovery-loses) there. A command to end the refusals would only move the week's end, since the admin can't know either whether a job will run again.

**A second reading,** by a model that wrote none of this: it holds, since an endless refusal would end the manual's plain `--id`, and an old job that is given the ending still lands. One narrowing is left to try, found by reading only. `CheckNewName` counts the week from the recovery's stamp, which `late.go` says may be far too early; it could count from when the origin first runs, as that file does.

**That narrowing,** by a model. The week now starts at the origin's first command after the recovery. A node that was first started a week after `recover` had refused nothing.
Only a recovery by 0.7.0 does this, so an upgrade starts no new week. `TestUnknownIDsAreRefusedForAWeekIfRecentOnesWereLost` was seen to fail without it. It wasn't run on the real programs, which would take a week. `TestKnownAnIDThatNothingRecordsIsRefusedForGood` shows what remains.
