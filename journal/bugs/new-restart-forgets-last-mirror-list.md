# A restarted origin forgets its last mirror list

State: fixed

**Found by** a model's independent test in this round.

**How it showed** After a crash the origin gave an older list than its mirrors held, so they kept a revoked mirror listed.

**Cause** The list was saved once a minute, and a new leader signed only if the truth differed from its own copy.

**Fix** A list is saved at once. A leader signs one in every term, and again if a mirror shows it a later one. See [the mirror list's
order](../mirror-list-order.md).

**Test** `TestAMirrorListIsSavedAtOnceAndOutlastsItsKey` and `TestARevocationOutranksAListThatTheLeaderHasForgotten`, seen to fail without the fix. The find's
script passes.

**Cost** One write to the catalog for each list, one more list for each election, and a new field in check-ins and in their replies.

**For the changelog** After a crash of the origin, mirrors could keep an outdated list.
