# A removed node is sent files under embargo

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** A staged file was on a removed node's disk.

**Cause.** The leader was confirmed beside the upload, to save round trips.

**Fix.** `Client.guard` in `control/trueorigin.go` now checks every call that changes or uploads anything: most listed nodes must name the leader, and the servers that it misses are asked about a recovery before the call and again after the reply.

**Test.** `TestARemovedNodeIsSentNoContent`

**Cost.** Each publish first waits two round trips to the nearest follower, and an upload asks again every 10 s.
