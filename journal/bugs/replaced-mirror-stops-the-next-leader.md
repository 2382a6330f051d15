# A replaced mirror stops the next leader

State: fixed

**Found by** a model that tested the core under load, before 0.7.0.

**How it showed.** With a voter dead, the only mirror was stopped cleanly and two others were started. After a change of leader, publishing stopped for good.

**Cause.** [The lease](../left-behind-lease.md) takes new witnesses only when half of the old ones answer, and only the leader had heard that the old one was leaving.

**Fix.** A follower that has failed to renew takes its leader's lease, with its age and witnesses, from the sync call. Passing on only who has left would miss a follower that was down at the time. A leader that dies within seconds of the mirror's stop still takes the news with it; `revoke` is then the way on.

**Test.** `TestTheNextLeaderDoesNotWaitForMirrorsThatStoppedCleanly`.

**Cost.** Up to 16 URLs in each sync reply.
