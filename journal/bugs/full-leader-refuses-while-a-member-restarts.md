# A full leader refuses a publish while a member restarts

State: fixed

**Found by** the model test of stages, which failed about one run in three.

**How it showed** One node of three had a full disk, and was elected while the old leader restarted. A publish failed at once with "no space left on device", though a majority had room a second later.

**Cause** A full leader gives way only if a majority of the others say that they have room. It took a member that it couldn't ask for one that had none, and made its refusal final.

**Fix** If the absent members could make up that majority, the publisher is told to try again, until its timeout.

**Test** `TestAFullLeaderKeepsAPublishWaitingWhileAMemberRestarts`, seen to fail without the fix.
