# `watch` ignores `origin_urls`

State: fixed

**Found by** a model that tested clients and connectors on 0.6.0.

**How it showed.** Where readers reach the origin only through a proxy, `watch` waited for ever.

**Cause.** It shared the admin's way to the leader, by the plain addresses.

**Fix.** With `origin_urls` it asks those, and takes the leader's view of the fleet from whichever node answers, since a balancer may never lead to the leader.

**Test.** `TestAWatchGoesByOriginURLsThatLeadToAFollower` in `internal/operate/admin`.

**Cost.** None.
