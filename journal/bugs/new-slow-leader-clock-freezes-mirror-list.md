# A leader's slow clock freezes the mirror list

State: fixed

**Found by** a model's independent test in this round.

**How it showed** With the leader an hour slow, everyone else kept a list with a revoked mirror and without a new one.

**Cause** The leader dated a list after the last only if that was under a minute ahead. A list from the future also gave way to any other, and could be replayed
over the current one.

**Fix** The log gives each list its date, which is later than the last whatever the clock says. See [the mirror list's order](../mirror-list-order.md).

0.5.0 went by the latest list that the leader knew of or a mirror sent it, and by the members' clocks. That failed with one node dead and one slow, if only clients and keyless mirrors held the last list.
No rule for dates could close that. Of two clocks that disagree, either may be the wrong one, and going by the later [did more harm](new-fast-heartbeat-dates-lists-ahead.md) when it was tried.

**Test** `TestANewLeadersListOutranksOneThatItNeverSaw`. `TestAFastFollowerDatesNoListAhead` and `TestTheOriginsListReplacesOneFromTheFuture` guard the other side.

**Cost** After a leader's clock has been fast, lists stay dated ahead until that time or a rotation, and clients refresh theirs more often.

**For the changelog** A wrong clock on the leader no longer keeps revoked mirrors listed.
