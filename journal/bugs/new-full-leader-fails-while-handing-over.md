# A leader with a full disk fails publishes while it hands over

State: fixed

**Found by** `TestStagesAgainstAModel`, which failed in two runs of six, and traced by a model.

**How it showed** A publish ended with `no space left on device`, though two of three nodes had room.

**Cause** Each call that meets the full disk asks the others whether they would do better. If the lead was given up meanwhile, that ended the call's context, and the cut-off question counted as a no.

**Fix** After a no, `stepDown` looks again whether the node still leads.

**Test** `TestEveryPublishOnAFullLeaderMovesToTheNext`, which failed four times of four without it.

**Cost** None.
