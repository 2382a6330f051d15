# A leader's slow clock freezes the mirror list

State: partly fixed (a last list that only clients and keyless mirrors hold, if the new leader has no recent heartbeat either)

**Found by** a model's independent test in this round.

**How it showed** With the leader an hour slow, everyone else kept a list with a revoked mirror and without a new one.

**Cause** The leader dated a list after the last only if that was under a minute ahead. A list from the future also gave way to any other, and could be replayed
over the current one.

**Fix** Each list is dated after the latest that its key is known to have signed, and readers keep the latest. See [the mirror list's
order](../mirror-list-order.md).

A new leader may lack the last list while only clients and keyless mirrors hold it, and they can't show it. But it has a recent heartbeat. If that is ahead of its own clock, it dates its
lists a minute after the heartbeat, which is later than any that it can have missed.

**What remains** That fails if the slow leader also missed the last two heartbeats, or if the lost list was itself dated ahead of the clock. Those readers then keep it until a list is dated later.
To take any list from an origin node would let one that is cut off bring revoked mirrors back. `TestKnownARevocationOutranksAListThatOnlyAKeylessMirrorHolds` shows it.

**Test** `TestASlowLeadersListsOutrankOneThatItNeverSaw`, `TestARevocationOutranksAListThatTheLeaderHasForgotten` and `TestTheOriginsListReplacesOneFromTheFuture`, seen to fail without the fix. The find's
script passes.

**Cost** After a leader's clock has been fast, lists stay dated ahead until that time or a rotation, and clients refresh theirs more often.

**For the changelog** A wrong clock on the leader no longer keeps revoked mirrors listed.
