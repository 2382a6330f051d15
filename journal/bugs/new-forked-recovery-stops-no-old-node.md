# A recovery that missed a rotation doesn't stop the old nodes

State: fixed

**Found by** a model's reading of the code, and then shown on the programs.

**How it showed** `recover` ran on a node that had missed a rotation, without `root.key.lists` and with no other server up. An old node that had the rotation came back beside the recovered one, and never said that it was left behind.

**Cause** Both had a key list 2, and a node asked other servers only for the lists after its own. Had it been told, a later `recover` on it would have passed over that list in silence, since it doesn't continue the node's chain.

**Fix** While a member is absent, a node that gets no later list looks at the server's head, and takes its newest list if that is of a later range. `recover` refuses to pass over such a list until it is given `--without earlier-recovery`.

**Test** `TestARecoveryThatMissedARotationStillStopsTheOldNodes`, seen to fail without the fix.

**Cost** One more request to each server that such a node asks for news of a recovery. Making it at all times took mirrors over their budget for checks. The two chains can't be joined: a mirror or client follows only the one that it has.

**For the changelog** Old nodes stop for a recovery that didn't know of their last rotation.
