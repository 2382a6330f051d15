# Running a publish to a stage again fails, or doubles its size

State: fixed

**Found by** a model that tested stages independently, before their release.

**How it showed**
- An interrupted `publish --copy testing=stable --delete testing --when-spread 0.9` said "run this again", and then always exited 3.
- Each rerun added its files to the stage's size again: 9.4 MB after three runs of 3.1 MB. The share that mirrors have fetched is computed from that size.

**Cause** The copy's sources were judged against the stage, in which the first run had deleted them. The size was that of a revision's tree, which also holds the files that it merely claims.

**Fix** With copies, `--when-spread` has the head judge a dry run, and then stages them from a fixed version, over whatever an earlier run left. A claim has no size.

**Test** `TestAMoveWithWhenSpreadCanBeRunAgain` and `TestStagingAFileAgainAddsNothingToTheSize`, each seen to fail without its fix.

**Cost** That dry run.

**Later** After `stage drop --revoked`, the size left out a file that the revoked key had staged first and another key again. From cluster version 5 the leader counts it again after such a drop, and when it prunes a stage to spread it. `TestAStagesSizeIsCountedAgainAfterADrop` shows that.
