# `status` says nothing of suspended keys, and misdescribes a node that lacks an order

State: fixed

**Found by** a model's independent test of this round's fixes. It was never released.

**How it showed** After `recover`, every publisher waited, and `status` showed no problem. For a one-node origin that lacked a takedown, it said "is at version 0" and "the origin has no leader".

**Cause** Only a caller with a suspended key was told. A node that waited for an order counted as catching up, and so as no leader, and one that offers no version gives 0.

**Fix** The leader lists suspended keys as a problem. A node that lacks an order is shown in its role, with its problem. If the node that answers offers no version, `status` says that, and gives the newest that it knows.

**Test** `TestStatusSaysThatKeysAreSuspended`, `TestStatusShowsTheLeaderThatLacksAnOrder` and `TestStatusDoesNotTakeNoOfferForVersionZero`, seen to fail without the fix.

**Cost** `slipway_problems` stays above 0 on the leader until every suspended key is resumed or revoked.

**For the changelog** Covered by that of [bug 60](060-recover-restores-revoked-key.md).
