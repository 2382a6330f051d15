# `stage remove` refuses a staged deletion

State: fixed

**Found by** a model that checked recorded histories against the promises.

**How it showed.** The manual advises it for a returned stage that conflicts, and it exited 3.

**Cause.** A take-out was a deletion from the preview, which has nothing at such a path.

**Fix.** A take-out may now go from nothing to nothing. Each deleted folder above it is staged again. A file beneath one that the stage replaces by a file can't be taken out alone.

**Test.** `staged_take_out_deletion.txt`, which fails on 0.8.0, and both models.

**Cost.** A field of the intent, so that a leader on 0.8.0 refuses such a take-out.
