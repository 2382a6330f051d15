# An old node on 0.8.0 is released with its staged revisions

State: fixed

**Found by** a model that read what old nodes give back.

**How it showed.** The node told its operator to empty its folder, which had the only copy of an acknowledged revision.

**Cause.** Its release has no call for stages, and the origin took that for having none.

**Fix.** The origin reads the count of revisions in the node's checkpoint. Unless that is 0, it doesn't release the node, and `status` says to start it with this release.

**Test.** `TestAnOldNodeThatCannotGiveItsStagesIsReleasedOnlyIfItHasNone` covers the check, and only the case covers its use with a real 0.8.0.

**Cost.** That is asked even if the recovery has all those revisions, and stages from before it wait until the node is upgraded or stopped.
