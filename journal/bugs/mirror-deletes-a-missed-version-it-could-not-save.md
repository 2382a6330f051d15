# A mirror frees a missed version that it couldn't save

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** With under twice the changes free, `--once` logged that it couldn't save them, freed the only copy and exited 0. A serving mirror let it expire, with nothing in `/status`.

**Cause.** Nothing holds the version until its tar is written.

**Fix.** By a model. The version and its base stay until the tar is written. A serving mirror lists a problem, reports it to the origin and tries again; `--once` syncs, and then exits 1.
`--once` also freed a version that a rotation had cut off, which a serving mirror keeps. It now keeps that too.

**Test.** `TestAMirrorKeepsAMissedVersionUntilItHasRoomToSaveIt` in `e2e`, seen to fail without the fix.

**Cost.** A mirror that stays short of room keeps two old versions, and may fall behind for want of their space.
