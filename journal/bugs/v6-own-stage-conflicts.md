# A tree conflicts with its own landed stage

State: fixed

**Found by** a model that [followed the manual as a newcomer](../newcomer.md).

**How it showed** A working copy was staged, landed and edited. Its publish exited 3 with no word of the stage, and `checkout` offered only `--discard`.

**Cause** Its changes started from its record, which a stage leaves alone.

**Fix** Where the head has exactly what the tree staged, an edit of that path starts from there. The origin still checks it. If the head has something else, the refusal names the stage and the ways on.
To enter the landed changes in the record was weighed. A tree that had gone back to the old release, to make fixes, would then revert the new one with its next fix.

That left two silent results. A landed change that was undone in the tree was no change to the record, so the publish exited 0 and the head kept it. It is now refused until a `checkout`, since a return to the old release looks the same.
And a publish that left a landed path out made the tree forget it, so a later edit went over a revert of the landing. The tree now remembers a path until its record has moved on there.

A third remained, because a tree remembers one content for each path and stage name. A landed path that was staged again under that name, and put back, no longer matched the head.
The refusal now asks only whether the head has left the record there. Keeping the landed content too would have missed a landing of an earlier revision.
A working copy also forgot a staged file that was deleted before its next addition to the stage. Now only a folder with no record does.

**Test** `TestUndoingALandedChangeIsRefusedAfterStagingUnderTheSameNameAgain`, `TestAWorkingCopyRemembersAStagedFileThatLeftItBeforeTheLanding`, `TestATreeBuildsOnItsOwnStageOnceThatHasLanded`, `TestUndoingWhatATreeHasStagedAndLandedIsRefusedUntilACheckout` and `TestAnEditDoesNotOverrideTheRevertOfALandedStage`, each seen to fail without its fix.

**Cost** A file that was put back in the tree and then edited replaces the tree's own staged one, since nothing shows which of the two the edit began from.
A tree that has put a staged path back also needs a `checkout` when it was someone else who changed that path.
