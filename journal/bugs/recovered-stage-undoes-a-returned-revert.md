# A recovered stage undoes a revert that the recovery missed

State: fixed

**Found by** a model that read the fixes to reverts in recoveries.

**How it showed.** A stage was backed up, landed and reverted. The recovery kept the stage, and missed the mirror or the nodes that had the two versions. Those came back as `returned-N`, which was landed. The stage then landed a second time, with exit 0, and the reverted package was public again.

**Cause.** A returned revert lands as a plain publish, or as nothing if it cancels out. Of a late checkpoint the origin took the ids, but neither the ended revisions nor the reverted paths.

**Fix.** It takes both. The reverted paths join the checkpoint's own, and the endings are kept with the stages, so backups have them. A staged change now conflicts if a lost version reverted its path, if its revision [was dropped](old-nodes-revisions-never-come-back.md#a-drop-that-only-old-nodes-had), or if that landed in a version which has come back and whose stage wasn't dropped.
The landing of a returned stage also counts as a possible revert. That covers stages that began after the recovery, and checkpoints of 0.8.0.

| Option | Why not |
|---|---|
| End the revisions, by adding those endings to the checkpoint's own | A retired key could then destroy staged work. A landing in a version that never comes back would lose it too. |
| Move them to another stage | Every mirror shows its old checkpoint after `--up-to`, where the stage is meant to land again. |
| Refuse the whole stage | `stage drop` can't drop only its first revisions, so later ones could land only with `--overwrite`. |
| **A conflict for each path** | Chosen. It is the check that reverts already use, and the same ways lead out of it. |

None of the others was built.

**Test.** `TestAStageUndoesNoRevertThatTheRecoveryMissed`, `TestAStageThatLandedInAReturnedVersionUndoesNoLaterDeletion` and `TestAStageThatIsNewerThanTheRecoveryUndoesNoReturnedRevert` failed before. The case passes in its three forms.

**Cost.** A log entry, `late_ends`, from cluster version 7 on. A large stage from before a recovery is rehearsed again when it lands, since the leader's rehearsal may be older than such news. Whoever has the retired key can make those stages conflict, unless the recovery had `--stolen`.
