# Left-behind nodes with no mirror acknowledge a publish

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Two nodes and a builder were cut off, the third was recovered, and the publish was lost.

**Cause.** A majority can't tell a recovered member from a dead one.

**Fix.** With listed mirrors they now stop: see [the lease](../left-behind-lease.md). The case has none, and that page argues that it then has no fix.

**Test.** `TestAMajorityThatMissesAVoterPublishesOnlyWhileItsMirrorsAnswer`; `TestNodesLeftBehindAcknowledgeNothingThoughNobodyCanTellThem` shows the rest.

**Cost.** See the lease.

## In 0.7.0

The acknowledgement can't be prevented, but the nodes now [name and save](../left-behind-lease.md#the-two-fixes) what the recovery lacks once they hear of it. The case still fails, since someone has to publish that again.

## In 0.8.0

Nodes that are paused through [the watch](../recovery-watch.md) acknowledge nothing (`TestNodesThatWereStoppedThroughTheWatchAcknowledgeNothing`), and the case passes. What running ones acknowledge comes back as a stage.
