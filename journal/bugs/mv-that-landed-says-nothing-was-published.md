# A `mv` that landed says that nothing was published

State: fixed

**Found by** a model that tested the leads that others had left.

**How it showed** A mv that was killed after landing, rerun after a recovery that kept it, exits 4 with "nothing was published" and no word of its earlier run.

**Cause** A recovery with no log restores only named requests, and the origin answered "never landed" for all others.

**Fix** The state notes the last recovery that kept more than its log had. For an unknown request from before that, the answer is "forgotten".

**Test** `TestAnInterruptedPublishDoesNotLandAgainAfterARecoveryWithNoLog`.

**Cost** A request that was under way then, and never landed, is in doubt too: a working copy's paths are conflicts, and a tar needs an `--id`.
