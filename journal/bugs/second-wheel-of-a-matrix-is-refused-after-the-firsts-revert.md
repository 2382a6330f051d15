# A matrix's second wheel was refused after the first's revert

State: fixed

**Found by** a model that tested this release's last fixes.

**How it showed.** Two jobs with one `--id` each add a wheel of a new project, and write the same `simple/index.html`. Once the first was reverted, the second exited 2.

**Cause.** It brings a reverted file back byte for byte, beside a package of another name. So does [a rerun whose package has the run's number](jobs-rerun-with-a-numbered-package-undoes-the-revert-of-sources-list.md), and we first held that nothing tells the two apart.

**Fix.** The file does. `sources.list` is somebody's work, but pip's pages under `simple/` follow from the wheels, as `Packages` does from its pool. They are now [treated alike](jobs-rerun-with-a-zipped-log-undoes-the-revert-of-an-index.md).

**Test.** The row "wheels" of `TestASiblingOfARevertedJobRewritesItsPackageManagersIndexes`. The case failed before, and passes.

**Cost.** None.
