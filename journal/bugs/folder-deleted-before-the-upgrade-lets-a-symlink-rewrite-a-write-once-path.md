# A folder that 0.8.0 deleted let a symlink rewrite a write-once path

State: fixed, but for a link to over 10,000 paths or a file that is put behind it later

**Found by** a model that read the fixes to immutable paths.

**How it showed.** `releases/43` was deleted under 0.8.0. After the upgrade it became a symlink to a respin, and `releases/43/net.iso` had other bytes.

**Cause.** Only a symlink at [a folder's mark](symlink-in-a-folders-place-rewrites-a-write-once-path.md) was followed, and 0.8.0 left none. Its tombstones are hashed, so marks can't be made from them.

**Fix.** While a pattern is in force, a version's other new or repointed symlinks are followed too, for up to 10,000 paths in all.

**Test.** `TestASymlinkRewritesNoPathWhoseFolderWentWithNoMark`.

**Cost.** Up to about 20 ms for a version with such a symlink.

**Not built.** With no bound, each `debian -> .` or daily snapshot's link would walk the whole tree in its turn.

`TestKnownNoLaterFileTakesAPathWhoseFolderWentWithNoMark` shows what remains.
