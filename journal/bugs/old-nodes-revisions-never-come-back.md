# Revisions that old nodes acknowledged never come back

State: fixed, as far as old nodes are in reach; no fix is possible for the others

**Found by** a model that listed the known bugs from the journal.

**How it showed.** An addition to a stage that left-behind nodes had acknowledged was lost with no word, and the recovered stage could land without it. Its embargo was lost too.

**Cause.** Old nodes gave back only versions.

**Fix.** The recovered origin also asks for their stages. Revisions that it neither has nor knows to have ended come back under embargo, and [join the rest of their stage](returned-revisions-lose-a-stage-remove.md), which is suspended again.

**Test.** `TestRevisionsThatOnlyOldNodesHadReturnAndStopTheRestOfTheirStage`

**Cost.** A call to each running old node every 15 s.

## Three gaps

A later model closed these. Each test failed before.

| Gap | Fix | Test |
|---|---|---|
| A stage could land while an old node that was in reach had yet to be asked, or was still giving its versions. | A stage from before the recovery lands only once the leader has tried each old node, and has the stages and the checkpoint of each that answers. | `TestALandingWaitsForTheOldNodesThatAreInReach` |
| A follower whose leader died at once had an acknowledged revision only in its log, and didn't give it. | It applies the rest of its log to a copy of its state, as it already listed versions from there. | `TestARevisionReturnsThoughItsLeaderDiedBeforeItSaidThatItWasCommitted` |
| A drop wasn't heeded. | See below. | `TestWhatOnlyOldNodesDroppedDoesNotLand` |

**Cost.** Just after a change of leader, such a landing waits for one try of each old node. While one answers and can't give what it has, the landing waits until that node is stopped, and says so.

### A drop that only old nodes had

Their checkpoint has it, as does that of a mirror which was missed. The dropped changes [now conflict when they land](recovered-stage-undoes-a-returned-revert.md). They aren't removed, since only a retired key vouches for the drop.

## Why the rest can't be fixed

A stage can still land before an old node that is out of reach has been heard. Take two runs that are the same up to the recovery. In one the nodes that were given up are destroyed. In the other they run behind a cut, and acknowledge an addition.
The recovered origin receives the same messages in both, for as long as the cut lasts, so it does the same in both. In the first it must land the stage some day, or no recovery could keep one. So it does in the second.

| Option | Why not |
|---|---|
| The old nodes refuse the addition | They can't tell the cut from the death of one node, which they must outlive. They do [wait 2 to 4 s, or stop](../recovery-watch.md#the-rule), if they lose the mirrors too. |
| Another flag on `stage resume` | It would repeat `--without`, from someone who knows no more. |

Nothing is lost by that: the revision comes back once its node is heard, as a suspended stage of the same name. `TestKnownAStageLandsOnlyWithWhatOldNodesAddedToIt` shows both.
