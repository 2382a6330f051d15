# A landing undoes the revert of a file that it kept

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A copy of a hot fix was staged, as the manual advises. The fix was reverted, and the landing brought it back with exit 0.

**Cause.** The stage went on expecting the path's first `Old`, which the revert had restored.

**Fix.** Staging the head's own file makes the stage expect that. See [the design](../slow-publish.md).

**Test.** `TestALandingUndoesNoRevertOfTheFileThatItKept`, `TestAStageIsASlowPublish`.

**Cost.** None beyond the design's.
