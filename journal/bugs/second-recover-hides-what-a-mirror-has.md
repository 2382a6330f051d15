# A second recovery hides what a mirror has

State: open

**Found by** a model that tested this release's fixes.

**How it showed.** A mirror that two recoveries had missed neither saved nor named the versions that only it had.

**Cause.** `missedBy` looks only at the epoch before its own.

**Fix.** None yet. To try: accept any run of recoveries that all want what they missed.

**Test.** `TestKnownAMirrorSavesWhatTwoRecoveriesMissed` in `e2e`.

**Cost.** None.
