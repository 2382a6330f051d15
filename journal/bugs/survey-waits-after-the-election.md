# A silent mirror's time comes on top of an election

State: fixed

**Found by** a model that traced `slipway-lab faults --far` on a quiet host.

**How it showed.** In seeds 4411 and 910033 publishes waited 5.0 to 5.7 s. Of that, 0.5 or 2 s was the new leader's survey of the mirrors.

**Cause.** The survey began only once the leader had committed an entry, and so after the election and a follower's catch-up.

**Fix.** `origin/earlysurvey.go` asks when the node is elected, and when restarted members have all come together. That is when the survey would begin if those steps took no time, so the guard is no weaker than with near nodes. The evidence is weighed once the leader is ready, and a server that refused gets its full time again. Counting a silence from the node's own start was rejected: a mirror may come within reach together with the members.

**Test.** `TestASilentMirrorsTimePassesWhileRestartedNodesElect`, `TestASilentMirrorsTimePassesWhileANewLeadersFollowerCatchesUp` and `TestAMirrorThatFallsSilentAfterAnsweringRestartedNodesCostsNothing`, each seen to fail without its part.

**Cost.** One more round of questions to 16 mirrors at each start and election. An answer may be 4 s old when it is weighed. With over 16 mirrors the two draws differ, and less is gained.
