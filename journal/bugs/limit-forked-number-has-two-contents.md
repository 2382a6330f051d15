# After a fork, one number has two contents until it expires

State: fixed

**Found by** a model's reading of `recover`, and then shown on the real programs. It follows from [bug 25](025-one-node-backup-reuses-numbers.md).

**How it showed** A backup that was started without `recover` published another version 2. `recover` kept the mirror's longer history, and reported the fork. The origin and the mirror then gave different files at `/v/2/`.

**Cause** Each server keeps the signed root that it has for a number, until that expires.

**Fix** None. The origin could drop the abandoned history's versions, but they may be the only copy of acknowledged changes, which the operator is told to publish again. Nor would that be enough: a mirror that followed the backup
has them too, and no signed note can withdraw one of two roots that the same key signed. A Slipway client reads one session by hash from one root, so it mixes nothing. A stock tool that is pinned to such a number can, if it changes server.

**Test** `TestKnownANumberOfAForkHasOneContentAfterARecovery`, expected to fail.

**Cost** None.

**For the changelog** Nothing.

## In 0.6.0

"No fix is possible" was wrong. A key list can't withdraw one of the two roots, but it can withdraw both. `recover` [closes the old key's range](../recovery-plan.md#forks) after the last shared version,
so every server gives 410, and first saves the dropped history's changes as a tar. The cost is that pins on those numbers end early.
`TestBothContentsOfAForkAreWithdrawnAndTheDroppedChangesSaved` replaces the expected failure, and the model test checks it on random forks.
