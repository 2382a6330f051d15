# A builder's next job lands a reverted package

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A staged package was also published, and reverted. The builder's next job sent it again from the same folder, and the landing brought it back.

**Cause.** Any later step that named the path cleared the revert.

**Fix.** Only a step whose base is past the revert does. See [the design](../accepted-versions.md).

**Test.** `TestLandingsIDsAndEmbargoesAgainstAModel`, and `staged_new_file_reverted.txt`, which had demanded the fault. Both fail on 0.8.0.

**Cost.** The way on is `--base`, `stage remove`, or landing with `--overwrite`. Staging with `--overwrite` no longer is one.
