# A rerun with a zipped log undid the revert of an index

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** A job that replaced `index.html` and added `logs/run-101.tar.gz` brought the reverted page back.

**Cause.** [An index didn't count beside a package](job-that-rewrites-a-conda-pip-or-helm-index-is-refused-after-anothers-revert.md), and any archive with a number in its name was taken for one.

**First fix.** Only a package manager's own kind of file did that, and no archive with the word log in its path. A rerun that added `results-102.zip` and gave `index.html` new bytes still landed, since it looks like a sibling that adds a Helm chart.

**Fix.** The mistake was to ask whether the job is a rerun, and to let any name that begins with `index`, `sources` or `packages` pass if it might not be. The guard now asks only what the file is (`origin/byproducts.go`).
Jobs share the indexes that package managers' tools write, each known by its whole name: `simple/index.html`, `index.yaml`, an `index.html` in a conda channel, and so on. Every other file is refused, whatever comes with it.
The same mistake let `geoip.db` pass for pacman's database, and `checksum.sh` for a list of hashes.

**Weighed.** To compare the two runs' archives by their names less the digits would spare more siblings. But a run's name may be random, or a commit's, and each miss would be a loss.

**Test.** `TestARerunUndoesNoRevertHoweverItChangesTheFile` has five new rows, which failed before. One was the expected failure.

**Cost.** After a revert, a job with the same `--id` needs `--allow-undo` to rewrite a page that isn't listed, such as a pip index outside `simple/`.
A rerun whose package has a new name each time is still a sibling to the indexes that are listed. It adds that package, and brings no reverted file back.
