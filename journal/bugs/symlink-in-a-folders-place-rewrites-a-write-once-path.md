# A symlink in a folder's place rewrites a write-once path

State: fixed

**Found by** a model that read the rules for write-once paths.

**How it showed.** The folder `43` became a symlink to a respin. The publish landed, and a cache gave the old `43/net.iso` beside the new sums.

**Cause.** A new symlink counted as the deletion of the folder's files, whatever their paths now led to.

**Fix.** A deleted folder leaves a mark in the checkpoint. A symlink that is made or repointed at or beneath a mark is walked, and refused if it leads a path with a tombstone to other bytes. Where it leads a path that goes with this version to nothing, the tombstone is copied to the target, so that no other file can come there later.

**Test.** `TestASymlinkInAFoldersPlaceLeadsNoPathToOtherBytes`, and `cmd/slipway/testdata/immutable.txt`.

**Cost.** One checkpoint record for each deleted top folder while a pattern is in force. It is an ordinary tombstone under a name that no file can have, so the format is unchanged.

**What failed, and wrong guesses.** Refusing every such symlink is complete and simpler, but forbids the usual move to an archive folder. Walking every new symlink needs no mark, but `debian -> .` would cost the whole tree. Tombstones are hashed, and can't be listed by folder. So at first a file that was put behind the link later, under a name that the folder had lost before, was not caught.

## A later file behind the link

**Wrong guess:** that this needed the tombstones of a folder. It needs only the other paths of a changed file, and [the catalog of indexes](../index-check.md) already follows each change back through symlinks.

**Fix.** For each symlink that leads to a change and lies at or beneath a mark, what is new behind it is compared with the tombstones. That covers a link which dangled, a chain, and symlinks behind the link. A request that is carried over another version is checked again. A stage is checked when it lands.

**Test.** `TestNothingBehindASymlinkTakesANameThatItsFolderHadLost` and `TestASymlinkAndAFileBehindItAreNotRebasedOverEachOther`. They replace an expected failure, and fail without the rule.

**Cost.** While a pattern is in force, a few lookups for each symlink that leads to a change. No format changes.

**What remains.** If two symlinks behind one new link lead to the same folder, only the first is followed, since their paths can be without number.
