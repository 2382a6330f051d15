# A leader's slow clock freezes the mirror list

State: partly fixed (a last list that only clients and keyless mirrors hold)

**Found by** a model's independent test in this round.

**How it showed** With the leader an hour slow, everyone else kept a list with a revoked mirror and without a new one.

**Cause** The leader dated a list after the last only if that was under a minute ahead. A list from the future also gave way to any other, and could be replayed
over the current one.

**Fix** Each list is dated after the latest that its key is known to have signed, and readers keep the latest. See [the mirror list's
order](../mirror-list-order.md).

**What remains** Only a mirror with a key shows the leader a list that it lacks. If none has the last list, the clients and keyless mirrors that do keep it until a list is dated later.
Dating lists after the last heartbeat was tried and undone, since it [did more harm](new-fast-heartbeat-dates-lists-ahead.md).
To take any list from an origin node would let one that is cut off bring revoked mirrors back. `TestKnownARevocationOutranksAListThatOnlyAKeylessMirrorHolds` shows it.

**Test** `TestARevocationOutranksAListThatTheLeaderHasForgotten` and `TestTheOriginsListReplacesOneFromTheFuture`, seen to fail without the fix. The find's
script passes.

**Cost** After a leader's clock has been fast, lists stay dated ahead until that time or a rotation, and clients refresh theirs more often.

**For the changelog** A wrong clock on the leader no longer keeps revoked mirrors listed.
