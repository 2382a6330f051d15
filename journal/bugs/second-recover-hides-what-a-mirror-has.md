# A second recovery hides what a mirror has

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** A mirror that two recoveries had missed neither saved nor named the versions that only it had.

**Cause.** `missedBy` looks only at the epoch before its own.

**Fix.** By a model. The mirror looks at every earlier epoch that it has versions of. The recoveries up to the first that the head descends from decide whether those are wanted.
To need every later recovery's consent would have been wrong: `--up-to` in a later epoch says nothing of this one, and an abandoned recovery is in no checkpoint.

**Test.** `TestAMirrorSavesWhatTwoRecoveriesMissed` in `e2e`, which was an expected failure.

**Cost.** None.
