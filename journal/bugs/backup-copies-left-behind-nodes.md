# A backup copies nodes that were left behind

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** `backup` exited 0 without anything since the recovery.

**Cause.** It never heeded the leader's doubt.

**Fix.** `Client.guard` in `control/trueorigin.go` now checks every call that changes or uploads anything: most listed nodes must name the leader, and the servers that it misses are asked about a recovery before the call and again after the reply.

**Test.** `TestLeftBehindNodesAcknowledgeNoChangeOfACallerWhoReachesTheRecoveredOne`

**Cost.** 2 s beside a silent member.
