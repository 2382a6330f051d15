# `--allow-mass-delete` publishes a restored file

State: fixed

**Found by** a model that tried 0.8.0's rule for deletions.

**How it showed.** A build put an old file back, and the next publish was a clean-up with `--allow-mass-delete`. It exited 0, and the fix was lost.

**Cause.** That flag skipped both of a working copy's checks, for deletions and for returns to earlier content.

**Fix.** It skips only the first.

**Test.** `prune.txt`.

**Cost.** A job that relied on the flag for both must add `--prune` or `--allow-undo`.
