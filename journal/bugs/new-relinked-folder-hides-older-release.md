# Repointing a folder hid an older `Release` behind a second symlink

State: fixed

**Found by** a model's independent test of the fix for [bug 44](044-times-go-back.md). 0.4.0 has it too.

**How it showed** Two snapshots each had `Release -> idx`. Moving `stable` from the newer to the older exited 0, and the date of `stable/Release` went back.

**Cause** The origin compared the two folders, and symlinks that are spelled alike were no difference.

**Fix** It resolves `Release` and `InRelease` in the repointed folder, and in each folder beneath it in which an entry is replaced. An index of another name that
differs between the two folders is [known by its content](new-older-date-scans-whole-tree.md).

A symlink further down may be spelled alike in both folders, and lead out of them to an index, or a folder of indexes, which this publish doesn't change. From two folders
with one parent it comes to the same place. Otherwise the origin reads all the names in the new folder, and follows each symlink that has `..` in its target or an index's name.

**Test** `TestSymlinksSpelledAlikeInARelinkedFolderAreFollowed` and `TestASymlinkThatLeadsOutFromAWideFolderIsFollowed`, each seen to fail without the fix. The tester's script passes.

**Cost** Four lookups for each of those folders. Repointing between two snapshots of 600,000 files took 1.2 s with the search, and 0.85 s without, on a busy machine. Where the two share
their manifests the comparison is free and the search isn't, so that work follows the folder's size. Following 50,000 symlinks took 0.5 s, and is redone for an overtaken publish, while others wait. That doesn't read again the folders that have no such symlink.

**What failed** The first fix searched only 10,000 entries, and 500 of any one folder, and only for symlinks named as an index. It missed `dists -> ../dists`.

**For the changelog** Repointing a folder is refused if it takes back the date of a `Release` that is itself a symlink.
