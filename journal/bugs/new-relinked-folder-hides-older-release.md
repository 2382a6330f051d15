# Repointing a folder hid an older `Release` behind a second symlink

State: partly fixed (a `Release` symlink beyond the entries that are searched, when no file beside it differs)

**Found by** a model's independent test of the fix for [bug 44](044-times-go-back.md). 0.4.0 has it too.

**How it showed** Two snapshots each had `Release -> idx`. Moving `stable` from the newer to the older exited 0, and the date of `stable/Release` went back.

**Cause** The origin compared the two folders, and symlinks that are spelled alike were no difference.

**Fix** It resolves `Release` and `InRelease` in the repointed folder, and in each folder beneath it in which an entry is replaced. An index of another name that
differs between the two folders is [known by its content](new-older-date-scans-whole-tree.md).

A symlink further down may be spelled alike in both folders, and lead out of them to an index which this publish doesn't change. For those it searches the new folder
breadth first: 10,000 entries, and 500 of any one folder. That reaches apt's `dists/SUITE` beside a pool of any size.

What remains is such a symlink beyond that. Finding it takes a read of everything beneath the repointed symlink, which may be the whole tree, or an index of symlinks,
which the format lacks.

**Test** `TestSymlinksSpelledAlikeInARelinkedFolderAreFollowed`, seen to fail without either part of the fix. The tester's script passes.
`TestKnownASymlinkThatLeadsOutFromAWideFolderIsFollowed` shows what remains, and is expected to fail.

**Cost** Four lookups for each of those folders, and the search.

**For the changelog** Repointing a folder is refused if it takes back the date of a `Release` that is itself a symlink.
