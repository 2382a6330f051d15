# A node that started on an empty store never got its stages

State: partly fixed (such a node counts for some seconds before it has them)

**Found by** `slipway-lab faults --stages`, seed 7201, which a model ran to check another fix. It suspected that fix, but a simulation fails on the build before it too.

**How it showed.** A node lost its store while the origin had no leader. It came back, led, and lacked two open stages for good. Every publish that had to read them exited 6, with "the leader is repairing its store".

**Cause.** While a node has no leader it hides staged objects from its peers, since one of them may have been removed. It answers as if it lacked them. So the start's check took both stages for lost everywhere, and passed. A stage with no ref is no damage, so nothing fetched it later.

**Fix.** A proven node that has a leader fetches any open stage that its store doesn't keep. It looks as often as it keeps house: every 5 s at most.

**Not built.** To answer "hidden" in place of "lacking" would keep the node from counting until it has the stage. But where the election needs that node, as with two, there would never be a leader. It would also tell a removed node which hashes are staged.

**Test.** `TestANodeThatStartsOnAnEmptyStoreWithNoLeaderGetsItsStages`, which failed six times of six before. The seed depends on timing, and passed when it was run again.

**Cost.** One look at each open stage's ref in that interval.

## What remains

Such a node is healthy in `status`, and votes, for up to 5 s and the time of the fetch before it has the stages.
`TestKnownANodeThatStartsOnAnEmptyStoreHasItsStagesOnceItIsHealthy` stops it as soon as it is healthy, and finds a staged file missing from its store.

The rest is from reading the code. If that node leads meanwhile, a publish that must read a stage is told to try again. It acknowledges no addition to a stage that it lacks, since a follower first fetches the stage's whole tree.
Nothing removes another node's copy. But an acknowledged addition is lost if every other copy goes before the fetch ends, as when an operator of two nodes takes "healthy" as leave to empty the other's store.
