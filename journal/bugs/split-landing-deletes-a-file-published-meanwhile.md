# A stage that lands in two parts deletes a file that was published meanwhile

State: fixed

**Found by** a model that tested the latest changes and clients' histories.

**How it showed.** A file was staged, taken out again, and published directly. The stage then landed up to the revision before the take-out, and later the rest. That exited 0 and deleted the published file. 0.6.0 does so too.

**Cause.** Once earlier revisions have landed, a take-out deletes what they brought. It couldn't tell that from equal bytes which another publish had put there. See also [the whole landing](taking-a-file-out-deletes-the-published-one.md).

**Fix.** The first landing exits 3 if the head already has one of its files that a later revision takes out, and names the revision to land. A conflict at the second landing was weighed and not built: versions may share a stamp, so telling who brought the file would need more stored state.

**Test.** `cmd/slipway/testdata/staged_split_take_out.txt`. `TestStagesAgainstAModel` has the new rule.

**Cost.** Such a stage can't land in those two parts, and a partial landing reads the changes of the revisions that stay.

## A take-out during the landing

**Found by** the model that made that fix, by reading. Another reproduced it on the real program: while a stage of 150,000 files landed, one was taken out and published directly. The next landing deleted it. The first landing need name no revision for that.

**Cause.** A landing read the later revisions once, when it began.

**Fix.** It reads the new ones before and in each of its turns, and is judged again if one takes out a file that it lands. Other revisions cost it no second judgement, so builders can't starve it.
A take-out that commits between the landing's turn and its commit counts as following the landing, and so, since 0.8.0, does nothing, as it would a moment later. No publish can come between those two. Holding the stage's lock over the turn was weighed, but would make versions wait for builders.

**Test.** `TestAFileThatIsTakenOutDuringALandingStaysPublished`, seen to fail without the fix.

**Cost.** A landing that meets a later take-out keeps about 40 bytes for each of its paths.
