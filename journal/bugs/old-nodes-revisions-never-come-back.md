# Revisions that old nodes acknowledged never come back

State: partly fixed (not before an old node is heard)

**Found by** a model that listed the known bugs from the journal.

**How it showed.** An addition to a stage that left-behind nodes had acknowledged was lost with no word, and the recovered stage could land without it. Its embargo was lost too.

**Cause.** Old nodes gave back only versions.

**Fix.** The recovered origin also asks for their stages. Revisions that it neither has nor knows to have ended come back under embargo, and [join the rest of their stage](returned-revisions-lose-a-stage-remove.md), which is suspended again.

**Test.** `TestRevisionsThatOnlyOldNodesHadReturnAndStopTheRestOfTheirStage`

**Cost.** A call to each running old node every 15 s.

**What remains.** The stage can land before any old node is heard. A revision comes back only from a node that knows it to be committed, and that the origin calls: a tar has none. So additions still wait for a silent node. `TestKnownAStageLandsOnlyWithWhatOldNodesAddedToIt` shows that.

A second look, by another model, built nothing. The revision is made after the recovery, by nodes that the operator has given up, so no checkpoint or backup that the new origin has can tell of it. To wait for those nodes would hold every stage for as long as they are lost.
