# A revert that no server kept is undone by a recovered stage

State: fixed

**Found by** the model that fixed [a recovered stage that undoes a revert](recovered-stage-undoes-a-revert.md), by reading. Another later ran it on the real programs.

**How it showed.** A staged new file is also published and reverted after the last backup. The origin is lost, and no mirror has either version, only a later one. The stage is resumed, and lands the file with exit 0.

**Cause.** Nothing that survived told that history from one in which the path was never touched.

**Fix.** The checkpoint, which every mirror has whatever it skips, now has a ring of the paths that reverts have changed: a version and 8 bytes of a hash for each. A recovery passes it on. A landing consults it for the versions that have neither an act nor a tree.

| Option | Outcome |
|---|---|
| Refuse every new file after such a gap | Built first. Mirrors skip versions as a matter of course, so the drill `backup-folder` had all its stages refused. |
| Note only which versions are reverts, and refuse every new file if the gap has one | Built next, and it fixed the case. But a version that is reverted at once is just the kind that mirrors skip, so one revert anywhere would stop every stage. |
| **Note the paths** | Chosen. A revert of over 100 paths falls back on the row above. |

**Test.** `TestARecoveredStageUndoesNoRevertThatNoServerKept` goes through two recoveries, and lands another stage beside it. `TestARevertThatOnlyTheCheckpointTellsOfIsNotUndone` replaces an expected failure. By hand, the build before the fix landed the file.

**Cost.** A new section of the checkpoint, `b`, from cluster version 7 on: at most 10,000 records, and 100 for one revert. Older servers pass it on unread.

## Reverts that the ring lacks

It has none from before the upgrade, none that 10,000 later paths have pushed out, and none of versions that came with no believed checkpoint. Those were still undone.

**Fix.** By another model. Where the ring can't vouch for a gap, the first option above applies: every new file of the stage conflicts. That needs no new record. A revision with a `Before` was made under 0.9.0, so the ring was kept from then on, and so it was from its first entry.
For versions with no checkpoint, `recover` adds an entry that stands for any path.

**Test.** `TestAGapWhoseRevertsTheCheckpointMayLackCountsAgainstEveryNewFile` and `TestVersionsOfWhichNothingIsFoundMayHaveRevertedAnything`.

**Cost.** If an origin on 0.8.0 is recovered, and no server has some version since its backup, its stages land only with `--overwrite`. The message says so.
