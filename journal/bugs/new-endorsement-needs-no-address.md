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

**What remains** A leader's last endorsements are good for 10 s after its removal, if its program is changed to show them.
