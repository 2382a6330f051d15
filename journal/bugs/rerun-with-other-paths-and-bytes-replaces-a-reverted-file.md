# A rerun with other paths and bytes replaces a reverted file

State: fixed

**Found by** the model that fixed [a rerun with one other file name](rerun-with-one-other-file-name-undoes-a-revert.md), by reading.

**How it showed.** A job replaces a published file, and adds a log whose name differs at each run. Its version is reverted. Under a new job's key with another name and the same `--id`, it builds other bytes, and replaces the file again.

**Cause.** The origin can't tell that from another job of the pipeline, which has the same id and rewrites a shared index.

**Fix.** The two differ in what they overlap. Jobs of one pipeline share indexes and lists of hashes, which are known by their names. So a job may no longer replace any other file of a reverted version that its maker's jobs made under the same id.

**What failed.** Sharing ids among all of a maker's jobs [was built](../reruns.md), and let one job's revert undo another's version. Refusing any overlap would stop a matrix once one of its jobs had been reverted.

**Test.** `TestARerunWithOtherPathsAndBytesReplacesNoRevertedFile`, which was expected to fail. It also has a sibling that must land.

**Cost.** If a pipeline's jobs share some other file, such as a symlink `latest`, a revert of one stops those that follow it under that id. The refusal names `--allow-undo`.
A rerun that overlaps only in files with an index's name still lands, as any other job that rewrites the index would.
