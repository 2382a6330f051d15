# Many revocations in a row freeze the mirror list

State: fixed

**Found by** a model's independent test in this round.

**How it showed** After 75 revocations in a loop, followers and mirrors kept a list that named revoked mirrors.

**Cause** Each list was dated a second after the last. At a minute ahead the leader fell back to its clock, and others dropped those lists as older.

**Fix** Each list is dated after the latest that its key is known to have signed, and readers keep the latest. See [the mirror list's
order](../mirror-list-order.md). The step is a millisecond.

**Test** `TestARevocationOutranksAListThatTheLeaderHasForgotten` and `TestTheOriginsListReplacesOneFromTheFuture`, seen to fail without the fix. The find's
script passes.

**Cost** After a leader's clock has been fast, lists stay dated ahead until that time or a rotation, and clients refresh theirs more often.

**For the changelog** Revoking many mirrors at once could leave some of them listed for clients.
