# A job conflicts after a rerun that could read no version

State: fixed

**Found by** a model that tested [a fix](rerun-with-the-origin-unread-undoes-a-revert.md).

**How it showed.** A job was run again in a second working copy while the origin's public URLs were down. That copy's next change to the same index exited 3.

**Cause.** The rerun reads the head first, though it seldom needs it, and so records all of its edits as unknown.

**Fix.** The rerun reads the head only if it needs it. If it can't read its version either, the saved request stays, with that version's number, and the copy's next command finishes the comparison. That number is saved first, so a kill during the read no longer leaves the edits to be published again. Only if the next command can read nothing either are they recorded as unknown.

**Test.** `TestAJobCanFollowARepeatedOneThatCouldReadNoVersion`. `TestARepeatedJobThatCouldReadNoVersionUndoesNoRevert` asked for a refusal, and now checks that the reverted file stays away.

**Cost.** One more sync in a repeated job.
