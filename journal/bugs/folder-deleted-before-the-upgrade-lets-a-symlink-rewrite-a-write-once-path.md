# A folder that 0.8.0 deleted let a symlink rewrite a write-once path

State: fixed, but for a version that gives over 10,000 paths through symlinks

**Found by** a model that read the fixes to immutable paths.

**How it showed.** `releases/43` was deleted under 0.8.0. After the upgrade it became a symlink to a respin, and `releases/43/net.iso` had other bytes.

**Cause.** Only a symlink at [a folder's mark](symlink-in-a-folders-place-rewrites-a-write-once-path.md) was followed, and 0.8.0 left none. Its tombstones are hashed, so marks can't be made from them.

**Fix.** While a pattern is in force, a version's other new or repointed symlinks are followed too, for up to 10,000 paths in all.

**Test.** `TestASymlinkRewritesNoPathWhoseFolderWentWithNoMark`.

**Cost.** Up to about 20 ms for a version with such a symlink.

## A later file, and no bound

**Fix.** What a version puts behind such a symlink is checked too, for up to 10,000 paths. That follows the change, so an ordinary publish pays a few lookups for each symlink that leads to it. `TestNoLaterFileTakesAPathWhoseFolderWentWithNoMark` was the expected failure.

**What failed.** The whole fix is to set `unmarkedPaths` to `math.MaxInt`. That was built, and [timed](../experiments/time-a-link.txt) on one node with 500,000 files and a pattern in force, on a busy machine. Three publishes each added one symlink to `.`:

| | First | Second | Third |
|---|---|---|---|
| With the bound | 0.18 s | 0.17 s | 0.31 s |
| Without | 4.1 s | 14 s | 31 s |

Every archive with a pattern would pay that for a new `debian -> .` or a snapshot's link, whether or not 0.8.0 ever had it. And any key, even an add-only one, could buy a walk of the whole tree with each symlink. To refuse at the bound would forbid those links.

**Not tried.** The audit log has the deleted paths in plain, so one pass over it could make the marks. That needs a new entry in the log.

`TestKnownALinkToManyPathsRewritesNoneWhoseFolderWentWithNoMark` shows what remains.
