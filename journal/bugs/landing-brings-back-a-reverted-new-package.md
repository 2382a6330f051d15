# A landing brings back a new package that was reverted

State: fixed

**Found by** a model that tested stages and clients' histories.

**How it showed.** A new file was staged, published directly and reverted. The landing brought it back with exit 0.

**Cause.** A change there and back [shows in the entry's stamp](landing-redoes-a-reverted-fix.md), and an absent entry has none.

**Fix.** A landing reads the permanent record back to its first revision, and again in each turn. It conflicts if the head lacks a staged file whose path a revert has changed since the stage last named it. It waits out an uncommitted version that deletes such a file.
A plain deletion still lets the file be put back, since a builder may have staged it only just before a prune.

**Test.** `staged_new_file_reverted.txt`, seen to fail without the fix. Both models of stages have the new rule. The wait for an uncommitted version has no test.

**Cost.** A landing reads the record's segments since its stage was opened. One with `--overwrite` reads none, which is also the way past a record that is lost.
