# An `--id` lands again if its revert comes after the recovery

State: fixed

**Found by** a model's independent test of this round's fixes.

**How it showed** `recover` took a job's version from a mirror. It was then reverted, and the job ran again with the same `--id` and bytes. The bad file came back.

**Cause** `recover` noted only the changes that had been undone by then.

**Fix** It notes every change of the versions that it takes. A change that the head still shows is no change, and so is never refused.

**Test** `TestAnIDThatARecoveryLostDoesNotUndoALaterRevert`, seen to fail with the fix taken out. The tester's script passes.
`TestRecoveriesRememberEveryChangeThatTheyTake` was an expected failure while the state kept only 20,000 changes.

**Cost** More new jobs with an `--id` are refused: any that puts such bytes back at their path, or deletes such a path again. The state holds 8 bytes for
each change, for good: 16 MB if an empty folder is recovered from mirrors with 2 million files, and a third more in each snapshot.

**For the changelog** After a recovery from mirrors, a job with an `--id` doesn't redo a change that is reverted later.
