# A rerun with other paths and bytes replaces a reverted file

State: open

**Found by** the model that fixed [a rerun with one other file name](rerun-with-one-other-file-name-undoes-a-revert.md), by reading.

**How it showed.** A job replaces a published file, and adds a log whose name differs at each run. Its version is reverted. Under a new job's key with another name and the same `--id`, it builds other bytes, and replaces the file again.

**Cause.** The origin can't tell that from another job of the pipeline, which has the same id and rewrites a shared index.

**Fix.** None. Sharing ids among all of a maker's jobs [was built](../reruns.md), and let one job's revert undo another's version. Refusing any overlap would stop a matrix once one of its jobs had been reverted.

**Test.** `TestKnownARerunWithOtherPathsAndBytesReplacesNoRevertedFile`.

**Cost.** None.
