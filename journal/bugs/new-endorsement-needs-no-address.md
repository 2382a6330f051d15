# Two removed nodes and one listed address pass for the origin

State: fixed, and in no release

**Found by** its author, as a trade for speed, and reproduced by a model on the real programs.

**How it showed** Two of three nodes were replaced, one at its own address. Their old configs ran on as a pair, of which a publisher with the old `repo.toml` could reach one.
It printed version 2, and the origin had nothing. Before group commit, that publish was not acknowledged.

**Cause** An endorsement counted for whatever address its signer wrote in it.

**Fix** It counts for an address once its signer has completed a TLS handshake there (`control/endorse.go`). The request is sent meanwhile, and its reply is believed only after.
If the listed nodes name another leader, it goes there under the same id. Node names in `repo.toml` would not have done: an old one lists the very nodes that were removed.

**Test** `TestAnEndorsementCountsOnlyIfItsSignerIsAtAListedAddress` and `TestAPublishThatRemovedNodesAcknowledgeGoesOnToTheOrigin`.

**Cost** [40 ms across regions, and the handshakes' CPU](../group-commit.md#confirming-the-leader). A publisher that can reach only the leader exits 8, and its publish may have landed.

**What remained** A leader's last endorsements were good for 10 s after its removal, or longer if a clock was wrong. With its program changed to show them, it had a publish taken for saved in eight tries of eight,
though the signer would have named another leader: the handshake proved who was at the address, and not whom it followed. So the signed endorsements are deleted. The follower now names its leader
in that same handshake, by ALPN, which needs no clock and no further round trip. Having `member remove` wait 10 s would have rested on the publisher's clock.
The first test is now `TestAnEndorsementCountsOnlyFromAListedNodeThatFollowsTheLeaderNow`.

A leader is confirmed when a publish begins. One that lies while it is still a member is outside the design.
