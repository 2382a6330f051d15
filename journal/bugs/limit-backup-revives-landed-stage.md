# A backup's stage lands twice, and undoes a revert

State: fixed

**Found by** a model, on the real programs.

**How it showed** A backup had the stage `s@3`. Then `s@1` landed and was reverted, and the origin's disk was lost. `recover` took the versions from two mirrors and the stage from the backup.
The job's `--id` was known, and its second run staged nothing. But the stage had revision 1 again, and landing that brought the reverted file back, with exit 0.

**Cause** Neither a root nor a checkpoint said which stage a version landed, since those are public and a stage's name may not be. A checkpoint had a landed addition's revision only if that had an `--id`, and not its stage.

**Fix** The checkpoint has a hash of each of the last 10,000 revisions that landed or were dropped, and `recover` takes those out of a saved stage. A landing in a version that is given up doesn't count.
If no believed checkpoint covers the versions since the backup, it refuses until it is given `--without stage-history`. A drop that reached no mirror is lost with the origin's disks, like any other act.

**What failed, and wrong guesses** The first answer was a warning, which left the wrong result. One number for each stage would be smaller than a hash for each revision.
But it can't describe `drop --revoked`, and after a fork it would take out another history's revisions. A digest of the name alone would let anyone test a guess at it.

**Test** `TestABackupsStagesLoseWhatHasSinceLandedOrBeenDropped` and `TestWhichRevisionsAreKept`.
