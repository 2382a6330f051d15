# A cache that was emptied while it ran kept nothing more

State: fixed

**Found by** a model that tested what the code assumes about outside tools.

**How it showed.** After `rm -r` of its contents, every read of a large file went to the source.

**Cause.** Its folders were made only at the start.

**Fix.** It makes them again, with the file that marks and locks the folder, at a failed write and in each round of following.

**Test.** `TestACacheThatIsEmptiedWhileItRunsKeepsFilesAgain`.

**Cost.** Four `stat` calls a round.
