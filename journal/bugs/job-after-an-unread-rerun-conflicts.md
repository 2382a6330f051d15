# A job conflicts after a rerun that could read no version

State: open

**Found by** a model that tested [a fix](rerun-with-the-origin-unread-undoes-a-revert.md).

**How it showed.** A job was run again in a second working copy while the origin's public URLs were down. That copy's next change to the same index exited 3.

**Cause.** The rerun reads the head first, though it seldom needs it, and so records all of its edits as unknown.

**Fix.** None was tried. `checkout --discard` ends the refusal.

**Test.** `TestKnownAJobCanFollowARepeatedOneThatCouldReadNoVersion`.
