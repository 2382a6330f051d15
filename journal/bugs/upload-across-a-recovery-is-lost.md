# An upload that spans a recovery is lost

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Left-behind nodes acknowledged a publish that had begun before the cut.

**Cause.** The doubt came only with the ticket.

**Fix.** Every reply has it, in a header. `Client.guard` in `control/trueorigin.go` now checks every call that changes or uploads anything: most listed nodes must name the leader, and the servers that it misses are asked about a recovery before the call and again after the reply.

**Test.** `TestAPublishHeedsADoubtThatAroseDuringItsUpload`

**Cost.** A long upload beside a silent member waits 2 s more.
