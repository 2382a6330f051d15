# A stage that lands in two parts deletes a file that was published meanwhile

State: fixed

**Found by** a model that tested the latest changes and clients' histories.

**How it showed.** A file was staged, taken out again, and published directly. The stage then landed up to the revision before the take-out, and later the rest. That exited 0 and deleted the published file. 0.6.0 does so too.

**Cause.** Once earlier revisions have landed, a take-out deletes what they brought. It couldn't tell that from equal bytes which another publish had put there. See also [the whole landing](taking-a-file-out-deletes-the-published-one.md).

**Fix.** The first landing exits 3 if the head already has one of its files that a later revision takes out, and names the revision to land. A conflict at the second landing was weighed and not built: versions may share a stamp, so telling who brought the file would need more stored state.

**Test.** `cmd/slipway/testdata/staged_split_take_out.txt`. `TestStagesAgainstAModel` has the new rule.

**Cost.** Such a stage can't land in those two parts, and a partial landing reads the changes of the revisions that stay. A take-out that is staged while the first landing is already under way isn't seen by it, and can still delete the file; that is from reading, and has no test.
