# A used id swallows a later deletion

State: fixed

**Found by** a model that tested stages and clients' histories.

**How it showed.** A job deleted a package under an `--id` that another had used before that package was published. It exited 0, and deleted nothing.

**Cause.** A path that the id's version didn't have yet counted as one that it had deleted.

**Fix.** A request with another digest exits 2 if it deletes a path that the earlier one didn't change, and that the head has.

**Test.** `reused_id_deletion.txt`, seen to fail without the fix.

**Cost.** None. An id that landed under 0.6.0 has no digest, and is compared as before.
