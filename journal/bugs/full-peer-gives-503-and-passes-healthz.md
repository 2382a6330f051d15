# A peer with a full disk gave no index, and passed its health check

State: fixed

**Found by** a model that read the redirectors' agreement.

**How it showed.** After a publish every new visit there got 503, and `/healthz` gave 200.

**Cause.** It couldn't save the peers' floor, so it couldn't vote. The check looked only at its links.

**Fix.** `/healthz` does what a new visit would: it asks the majority for the floor, and opens that version. See [the floor](../redirector-history.md#the-floor).

**Test.** `TestAPeerThatCanGiveNoIndexFailsItsCheck`, seen to fail without the fix. In the case nobody takes the new version, so the peer now gives the old one; with a request added at another peer, it fails its check.

**Cost.** A check costs a round trip to a peer, and so does `/metrics`.

**Not built:** letting the other two be the majority. The full one could then vote for nothing, and would also fail to save the version's root.
