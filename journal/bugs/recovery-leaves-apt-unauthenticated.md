# Recovery leaves apt unauthenticated

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** After a recovery and one failed update, apt keeps its index with no signed Release, and asks whether to install without verification.

**Cause** the apt method of "slipway setup" deletes the later Release before the new one has been fetched.

**Fix** By a model. A lost Release's indexes are dropped before it.

**Test** `TestAptLeavesTheReleaseOfAVersionThatARecoveryGaveUp`, seen to fail on 0.6.0.
