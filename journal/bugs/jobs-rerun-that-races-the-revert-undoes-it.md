# A job's rerun that raced the revert undid it

State: fixed

**Found by** a model that read the newest fix to jobs' ids.

**How it showed.** Sent at the same time as the revert, a rerun with another log's name landed just after it, in about one try of seven, and brought the package back.

**Cause.** The rerun was judged on the tip, which had the revert, but the guard asked the applied state, which didn't.

**Fix.** If the job's id has made a version before, and the tip has just changed a path that the rerun changes too, it waits for the tip to commit.

**Test.** `TestARerunThatRacesItsRevertDoesNotUndoIt`, over 25 offsets on the simulated clock.

**Cost.** Sibling jobs with one id that rewrite the same index at the same moment commit one by one. Others don't wait.
