# 70. A removed node is still believed, and can get the new online key

State: partly fixed (a publisher with the old `repo.toml`, if the node has a version to show)

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** Whoever had a removed node's disk started it as a cluster of one. Under the old `repo.toml` it acknowledged a publish, and took a rotation.

**Cause** Its credential is void only in the new `repo.toml`, and a client believed any node that said that it led.

**Fix** `rotate` sends the key only to a leader that half of the nodes in `repo.toml` name. A publisher or admin asks for the same when the node has no version
(`control/confirm.go`). The removed node needn't cooperate.

**What remains** A thief who also changes the program, or has the admin's key, can show a version. To a publisher with the old `repo.toml`, and the other nodes
out of reach, that looks the same as an origin whose other members have been replaced, which the manual promises will work. Asking half the nodes at every
publish would end that promise, and still fail once half had been removed. Remembering removals was weighed too: a new state folder has none, and a thief's word
would void the real nodes.

**Test** `TestARemovedNodeDoesNotPassForTheOriginUnderAnOldRepoToml`. Seen to fail with the fix taken out. The case removed-node-is-trusted passes.
`TestARemovedNodeWithAHistoryAcknowledgesNothingUnderAnOldRepoToml` is an expected failure.

**Cost** `rotate`, and the very first publish, need a `repo.toml` of which half the addresses are running members.

**For the changelog** `rotate` no longer gives the new key to a removed node under an old `repo.toml`. Still hand out the new one after `member remove`.
