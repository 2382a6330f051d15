# Spreading a stage discloses the files that were dropped from it

State: fixed

**Found by** a model that tested stages independently, before their release.

**How it showed** After `stage drop --revoked` and then `stage spread`, `/objects` gave the revoked key's files, and they were in the tree that mirrors fetch.
A key whose grant didn't cover them could do the spreading.

**Cause** A drop changes only the state, so that it needs no room. The tree lost ended revisions at the next publish to the stage, if there was one.

**Fix** A stage from which changes were dropped gets a new tree before it begins to spread. That is a group with no publishes.

**Test** `TestSpreadingAStageDisclosesNothingThatWasDroppedFromIt`, seen to fail without the fix.

**Cost** Spreading such a stage needs room for a few nodes. One that was spreading before the drop keeps the files until it grows or ends, but their embargo was over.
