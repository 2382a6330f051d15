# An interrupted publish lands twice after a recovery

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** A publish that was killed after landing and then reverted lands again with exit 0 when rerun (state folder intact, no --id) after a recovery from a current backup or mirror, undoing the acknowledged revert.

**Cause** A recovery with no log restores only named requests, and the origin answered "never landed" for all others.

**Fix** The state notes the last recovery that kept more than its log had. For an unknown request from before that, the answer is "forgotten".

**Test** `TestAnInterruptedPublishDoesNotLandAgainAfterARecoveryWithNoLog`.

**Cost** A request that was under way then, and never landed, is in doubt too: a working copy's paths are conflicts, and a tar needs an `--id`.
