# A revert that is run again on a new runner undoes later publishes

State: fixed

**Found by** a model that checked the recorded bugs against the code.

**How it showed.** `revert --to 1`, a fix, and the same revert with a new state folder: exit 0, and the fix was deleted.

**Cause.** The origin left reverts out when it looked for an earlier request with the same digest.

**Fix.** It refuses a revert with no id that the same key has made before, unless nothing would change. A state folder that has printed the first one's version knows that this is no retry, and says so, so a person can still roll back twice to one good version.

**Test.** `revert_rerun.txt`.

**Cost.** A second, deliberate revert from a new state folder needs `--id` or `--allow-undo`. As for a publish, the origin remembers 20,000 requests. A script that works out another version to revert makes another request.
