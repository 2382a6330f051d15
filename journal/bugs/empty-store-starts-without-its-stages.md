# A node that started on an empty store never got its stages

State: fixed, though such a node counts for some seconds before it has them

**Found by** `slipway-lab faults --stages`, seed 7201, which a model ran to check another fix. It suspected that fix, but a simulation fails on the build before it too.

**How it showed.** A node lost its store while the origin had no leader. It came back, led, and lacked two open stages for good. Every publish that had to read them exited 6, with "the leader is repairing its store".

**Cause.** While a node has no leader it hides staged objects from its peers, since one of them may have been removed. It answers as if it lacked them. So the start's check took both stages for lost everywhere, and passed. A stage with no ref is no damage, so nothing fetched it later.

**Fix.** A proven node that has a leader fetches any open stage that its store doesn't keep. It looks as often as it keeps house: every 5 s at most.

**Not built.** To answer "hidden" in place of "lacking" would keep the node from counting until it has the stage. But where the election needs that node, as with two, there would never be a leader. It would also tell a removed node which hashes are staged.

**Test.** `TestANodeThatStartsOnAnEmptyStoreWithNoLeaderGetsItsStages`, which failed six times of six before. The seed depends on timing, and passed when it was run again.

**Cost.** One look at each open stage's ref in that interval.
