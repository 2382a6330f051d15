# A slow link to the recovered node loses a publish

State: open

**Found by** a model that tested 0.6.0.

**How it showed.** The answer took over 2 s, so the old nodes were believed.

**Cause.** A majority can't tell a recovered member from a dead one.

**Fix.** With listed mirrors they now stop: see [the lease](../left-behind-lease.md). The case has none, and that page argues that it then has no fix. A server now also gets three times what its connection took. The case's proxy accepts at once and is then silent, just as a paused node is, so that doesn't help there.

**Test.** `TestAMajorityThatMissesAVoterPublishesOnlyWhileItsMirrorsAnswer`; `TestNodesLeftBehindAcknowledgeNothingThoughNobodyCanTellThem` shows the rest.

**Cost.** See the lease.
