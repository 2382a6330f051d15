# A rerun that can't read the origin undoes a later revert

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** A job was run again from a second working copy while the origin's public URL was down. It exited 0. The job was reverted, and that copy's next publish brought it back.

**Cause.** The copy reads a version to learn which of its edits the first run made. If it couldn't, they stayed as edits. That had needed every server to be down, but [our last fix](job-rerun-on-a-second-runner-blocks-its-copy.md) always asked the origin.

**Fix.** If the read fails, the record takes those paths as unknown. The next publish passes where the head agrees with the disk, and conflicts elsewhere.

**Test.** `TestARepeatedJobThatCouldReadNoVersionUndoesNoRevert`

**Cost.** None.
