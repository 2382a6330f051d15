# A used `--id` hides a working copy's rollback

State: fixed

**Found by** a model that tested 0.7.0 before its release.

**How it showed.** A copy published B and then C, each under its own id. It was put back to B and published as B, which rightly published nothing. A publish with a new id then also exited 0, and the head kept C.

**Cause.** The record takes the edits of a repeated request, so that they aren't sent again after a revert. It then held B, and the tree had no edit left.

**Fix.** The copy notes the newest version that it has checked out or published on. If it repeats an older request, it refuses to publish until a checkout or a `--sync`.

Two simpler fixes were wrong. Leaving the edits out of the record lets the next job undo C after a plain rerun of job B. Marking them unknown makes that job's checkout conflict.

**Test.** `TestARollbackUnderAUsedIDIsNotTakenForPublished`

**Cost.** After a rerun of an older job, a folder that is never checked out needs one checkout. The label has a new field, which 0.6.0 ignores.
