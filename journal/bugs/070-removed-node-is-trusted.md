# 70. A removed node is still believed, and can get the new online key

State: fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** Whoever had a removed node's disk started it as a cluster of one. Under the old `repo.toml` it acknowledged a publish, and took a rotation.

**Cause** Its credential is void only in the new `repo.toml`, and a client believed any node that said that it led.

**Fix** `rotate`, `publish` and `revert` believe only a leader that half of the nodes in `repo.toml` name (`control/confirm.go`). The removed node needn't cooperate.
A publisher asks all the nodes when it begins, and goes on as soon as half agree, so a silent one adds no wait. They may agree by the leader's credential, since a client may know it by another address.

0.5.0 asked only when the node had no version, to keep the promise that an old `repo.toml` works while one of its addresses is a member. That now holds for readers alone.
Remembering removals was weighed too: a new state folder has none, and a thief's word would void the real nodes. A strict majority would stop a one-node origin while its second node is being added.

**What remains** Of two listed nodes, one is half. A recovered origin's only voter is believed alone, if its number is from after a recovery. So is a node that was removed after that recovery, if its program is changed to say so.

**Test** `TestARemovedNodeDoesNotPassForTheOriginUnderAnOldRepoToml`, `TestAPublishGoesOnlyToAConfirmedLeader`, and `TestARemovedNodeWithAHistoryAcknowledgesNothingUnderAnOldRepoToml`, which was an expected failure.

**Cost** Publishing needs a `repo.toml` of which half the addresses are running members, and one more call to each node.

## In 0.7.0

Half is [no longer enough](removed-half-acknowledges-a-publish.md).

## In 0.7.0

A removed node that is [half of a `repo.toml`](removed-half-acknowledges-a-publish.md) is no longer believed either.
