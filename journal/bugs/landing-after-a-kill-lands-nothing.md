# A landing is taken for the retry of an interrupted publish

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed** After an interrupted publish from a tree, `publish TREE --from-stage S` with no new edit exits 0 with "made":true and the old version, and lands nothing.

**Cause** Any run with no edits got the interrupted run's outcome.

**Fix** A landing is a retry only of a run that landed the same stage, and only while that has nothing more to land.

**Test** `TestALandingIsNoRetryOfAnInterruptedPublish`.

**Cost** None.
