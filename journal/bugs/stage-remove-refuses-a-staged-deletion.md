# `stage remove` refuses a staged deletion

State: fixed

**Found by** a model that checked recorded histories against the promises.

**How it showed.** The manual advises it for a returned stage that conflicts, and it exited 3.

**Cause.** A take-out was a deletion from the preview, which has nothing at such a path.

**Fix.** A take-out may now go from nothing to nothing. It also takes out the deletion of each folder above. A file beneath one that the stage replaces by a file can't be taken out alone.

**Test.** `staged_take_out_deletion.txt`, which fails on 0.8.0, and both models.

**Cost.** A leader on 0.8.0 passes over such a take-out.
