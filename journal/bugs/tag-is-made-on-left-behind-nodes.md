# A tag is made on nodes that were left behind

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** `tag` exited 0, and the recovered origin had no such tag.

**Cause.** Each caller decided for itself whether to ask about a recovery, and tags and stages did not.

**Fix.** `Client.guard` in `control/trueorigin.go` now checks every call that changes or uploads anything: most listed nodes must name the leader, and the servers that it misses are asked about a recovery before the call and again after the reply.

**Test.** `TestLeftBehindNodesAcknowledgeNoChangeOfACallerWhoReachesTheRecoveredOne`

**Cost.** Such calls wait 2 s beside a silent member.
