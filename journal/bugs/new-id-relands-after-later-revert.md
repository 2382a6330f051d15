# An `--id` lands again if its revert comes after the recovery

State: partly fixed (past 20,000 changes in the versions that `recover` takes)

**Found by** a model's independent test of this round's fixes.

**How it showed** `recover` took a job's version from a mirror. It was then reverted, and the job ran again with the same `--id` and bytes. The bad file came back.

**Cause** `recover` noted only the changes that had been undone by then.

**Fix** It notes every change of the versions that it takes. A change that the head still shows is no change, and so is never refused.

**Test** `TestAnIDThatARecoveryLostDoesNotUndoALaterRevert`, seen to fail with the fix taken out. The tester's script passes.
`TestKnownARecoveryRemembersEveryChangeThatItTakes` shows what remains.

**Cost** More new jobs with an `--id` are refused: any that puts such bytes back at their path, or deletes such a path again. The state still holds 20,000 changes. Past
that it keeps those already undone and then the newest, so a job that made only older ones can land again.

**For the changelog** After a recovery from mirrors, a job with an `--id` doesn't redo a change that is reverted later.
