# The folder above publishes a staged release

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed** A release staged from tree/releases/43 went public with `publish tree`.

**Cause** The guard read only the lists of the folder being published.

**Fix** The origin refuses a file that only a stage under embargo has, unless the request has `allow_staged`: see [the design](../embargo-at-origin.md).

**Test** `cmd/slipway/testdata/embargo_origin.txt`, and the case on the real programs.

**Cost** With a stage under embargo, a publish is judged only once all its changes have arrived. An edited file, or one of a dropped stage, is still guarded only in the folder that staged it.
