# A reader with a wrong clock waits ten seconds beside a frozen server

State: fixed

**Found by** a model's record of clients' requests under faults, checked against the promises. 0.4.0 has it.

**How it showed** With the reader's clock days out, and a follower and a mirror frozen, each `cat` took 9 to 11 s. The answers were right.

**Cause** No offer is fresh by that clock, so the pin waited out each silent server, also those asked last.

**Fix** A pin that has a stale offer ends 7 s after it began. Taking an origin node's stale offer at once would be quicker, but that node may be cut
off.

**Test** `TestAPinWithOnlyStaleOffersWaitsLittleForSilentServers`. Seen to fail without the fix. The tester's case passes.

**Cost** A server that needs over 3 to 7 s to answer, by its place in the order, loses to a stale one. The reader is warned.
