# A command that asks for more is taken for a retry

State: fixed

**Found by** a model's independent test of the fixes for bugs [12](012-new-command-taken-for-retry.md) and [13](013-retry-lands-twice.md).

**How it showed** After an interrupted `--sync --exclude /db/` had landed, the same sync with no `--exclude` exited 0 and left `db` published. After an interrupted
`revert --to N`, one with `--run` exited 0 and never ran its command. 0.4.0 has the second too.

**Cause** A receipt's digest leaves out what a sync keeps and what a revert runs, so that a retry which differs there doesn't land twice. A match was then taken for the same request.

**Fix** A receipt has a second digest, which covers both. If only that differs, a sync succeeds just when the head already is as it asks, and a revert exits 1. A new `--id` goes on.

**Test** `TestASyncThatExcludesLessIsNotTakenForARetry` and `TestARevertWithAnotherCommandIsNotTakenForARetry`, both seen to fail without the fix, and
`TestASyncsRetrySucceedsThoughExcludedPathsHaveChanged`. The tester's script passes.

**Cost** A field in the receipt, which 0.4.0 ignores. A receipt that 0.4.0 wrote has none, and matches any command. A retry whose `--run` has a new date written into it exits 1, and names the version.

**What failed, and wrong guesses** Putting both into the first digest would make such a command a new one, which lands again after a revert.

**For the changelog** `revert --run` after an interrupted revert with another command, or none, exited 0 without running it. It now exits 1 until it is given an `--id`.
