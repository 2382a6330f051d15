# A job that rewrote rpm metadata was refused after another's revert

State: fixed

**Found by** a model that tested the fix below, ten minutes after it had landed.

**How it showed.** After one job of a shared `--id` was reverted, a sibling that ran `createrepo_c` exited 2, for deleting a list that is named by its hash.

**Cause.** [Counting deletions](cleanup-jobs-rerun-deletes-a-restored-file-again.md) caused it. Such lists weren't among what jobs share.

**Fix.** The guard passes over them. They matter only through the index that names them.

**Test.** `TestARerunWithOtherPathsAndBytesReplacesNoRevertedFile`.
