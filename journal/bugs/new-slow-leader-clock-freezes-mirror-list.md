# A leader's slow clock freezes the mirror list

State: partly fixed (not while most members are slow or down, if only clients and keyless mirrors hold the last list)

**Found by** a model's independent test in this round.

**How it showed** With the leader an hour slow, everyone else kept a list with a revoked mirror and without a new one.

**Cause** The leader dated a list after the last only if that was under a minute ahead. A list from the future also gave way to any other, and could be replayed
over the current one.

**Fix** Each list is dated after the latest that its key is known to have signed, and readers keep the latest. See [the mirror list's
order](../mirror-list-order.md). A leader that most members' clocks show to be over a minute slow goes by theirs, and signs again when it learns that, or when its own is set right.

**What remains** It takes a new leader that missed the last list, no mirror with a key that has it, and no majority of right clocks among the members that are up: say one node dead and one slow.
Clients and keyless mirrors that have that list keep it until the dead node is back, the clock is set right, or the key is rotated. With a clock under a minute slow, they keep it until the first list after that time.
`TestKnownARevocationOutranksAListThatOnlyAKeylessMirrorHolds` shows it.

No rule for dates can close that. Of two clocks that disagree, either may be the wrong one, and going by the later [did more harm](new-fast-heartbeat-dates-lists-ahead.md) when it was tried.
Nor can a rule for readers: to take any list from an origin node would let one that is cut off bring revoked mirrors back.
Putting each list in the log before it is offered would close it. That needs a new command, which waits for every member's upgrade, and an entry every 5 s in a large fleet. It was not tried.

**Test** `TestARevocationOutranksAListThatTheLeaderHasForgotten`, `TestTheOriginsListReplacesOneFromTheFuture` and `TestASlowLeadersListIsDatedAgainOnceMostClocksAreRight`, seen to fail without the fix.
`TestAFastFollowerDatesNoListAhead` guards the other side. The find's
script passes.

**Cost** After a leader's clock has been fast, lists stay dated ahead until that time or a rotation, and clients refresh theirs more often.

**For the changelog** A wrong clock on the leader no longer keeps revoked mirrors listed.
