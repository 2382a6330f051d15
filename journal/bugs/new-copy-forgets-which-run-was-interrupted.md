# A working copy forgets which run was interrupted

State: fixed

**Found by** a model that tested this round's code independently. 0.4.0 has all but the first.

**How it showed** After a publish had landed and been interrupted:
- a new list that deleted one of the same paths, which had come back, exited 0 and deleted nothing;
- if another list was published before the retry, a reverted deletion landed again under `--overwrite`;
- after a `--dry-run`, or a second exit 8, the retry printed the head's number, which could be someone else's;
- the retry of a deletion was refused as a misspelling, if the tree had a path that it resembled.

**Cause** The next command entered the run in the record, and [kept only the deleted paths](new-listed-deletion-retry-lands-twice.md), until any publish succeeded.
Its version was kept only in memory, and nothing said what it had been asked to do.

**Fix** A saved request has a digest of its list. Its outcome is kept until it is reported or the record takes other changes, and only a run with the same list gets it.
A list's deletions are kept until that list succeeds, and a whole tree's aren't kept. A list that names one of them, which has come back, is a conflict unless it is plainly the retry.
Those paths aren't checked for spelling.

**Test** `TestAListIsNoRetryOfAWholeTree`, `TestAListedDeletionThatMayBeARetryOrANewJobIsRefused`, `TestARetryGivesItsVersionUntilThatIsReported` and
`TestTheRetryOfAListedDeletionIsNoMisspelling`, each seen to fail without the fix. `TestAnInterruptedRunsVersionIsNotGivenForALaterTree` guards the other side. The tester's four scripts pass.

**Cost** A field in `pending.json` and files beside the record, which 0.4.0 ignores. A list that is never run again leaves its file. A retry whose list has changed prints the head's number,
and names the interrupted run's version in a warning.

**For the changelog** A working copy's retry printed the head's number in place of its own if a `--dry-run` had come between.
