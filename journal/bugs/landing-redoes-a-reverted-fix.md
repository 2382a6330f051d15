# A landing redoes a reverted fix

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A staged fix was also published directly and reverted. The landing brought it back with exit 0, where the same publish with no stage conflicts.

**Cause.** The landing compared contents, and no stamps.

**Fix.** It also refuses an entry with a later stamp than the stage saw. When a part of a stage lands, the state notes that version's stamp for the rest. See [the design](../slow-publish.md).

**Test.** `TestALandingDoesNotRedoARevertedFix`, `TestTheRestOfAStageSeesWhatFollowedItsFirstLanding`, `TestAStageIsASlowPublish`. The first script now needs `--allow-staged` on its direct publish.

**Cost.** A new file that is published and deleted again leaves no stamp, so a direct publish doesn't see that. A landing [sees it after a revert](landing-brings-back-a-reverted-new-package.md).
