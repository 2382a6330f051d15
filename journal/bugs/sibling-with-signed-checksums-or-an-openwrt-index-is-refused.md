# A sibling with signed checksums or OpenWrt's index was refused

State: fixed

**Found by** a model that read [the fix that lists what jobs share](jobs-rerun-with-a-zipped-log-undoes-the-revert-of-an-index.md). That had caused it, and no release has it.

**How it showed.** After one job's revert, another with its `--id` exited 2 for `packages.adb`, `index.json`, `Packages.diff/Index` or `SHA256SUMS.minisig`.

**Cause.** The list lacked them.

**Fix.** It has them. `index.json` counts only beside an `.apk` or `.ipk`. `filename.MayDescribeAnother` was not used, since it takes any `manifest.json`, and here too wide a guess is a loss.

**Test.** Three rows of `TestASiblingOfARevertedJobRewritesItsPackageManagersIndexes`. They and the case failed before.

**Cost.** None. A name that is still lacking gets a refusal that names `--allow-undo`.
