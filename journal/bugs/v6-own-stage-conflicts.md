# A tree conflicts with its own landed stage

State: fixed

**Found by** a model that [followed the manual as a newcomer](../newcomer.md).

**How it showed** A working copy was staged, landed and edited. Its publish exited 3 with no word of the stage, and `checkout` offered only `--discard`.

**Cause** Its changes started from its record, which a stage leaves alone.

**Fix** Where the head has exactly what the tree staged, an edit of that path starts from there. The origin still checks it. If the head has something else, the refusal names the stage and the ways on.
To enter the landed changes in the record was weighed. A tree that had gone back to the old release, to make fixes, would then revert the new one with its next fix.

**Test** `TestATreeBuildsOnItsOwnStageOnceThatHasLanded`, seen to fail without the fix.

**Cost** A path that is put back as the record has it is no change, until a `checkout`. A file that was put back and then edited replaces the staged one, since nothing shows which of the two the edit began from.
