# Repointing a folder hid an older `Release` behind a second symlink

State: partly fixed (a `Release` symlink in a subfolder of the repointed folder, when no file beside it differs)

**Found by** a model's independent test of the fix for [bug 44](044-times-go-back.md). 0.4.0 has it too.

**How it showed** Two snapshots each had `Release -> idx`. Moving `stable` from the newer to the older exited 0, and the date of `stable/Release` went back.

**Cause** The origin compared the two folders, and symlinks that are spelled alike were no difference.

**Fix** It resolves `Release` and `InRelease` in the repointed folder, and in each folder beneath it in which an entry is replaced. An index of another name that
differs between the two folders is [known by its content](new-older-date-scans-whole-tree.md).

What remains is a symlink further down, spelled alike in both folders, that leads out of them to an index which this publish doesn't change. Finding it takes a read
of everything beneath the repointed symlink, which may be the whole tree, or an index of symlinks, which the format lacks.

**Test** `TestSymlinksSpelledAlikeInARelinkedFolderAreFollowed`, seen to fail without the fix. The tester's script passes.
`TestKnownASymlinkThatLeadsOutFromDeepInARelinkedFolderIsFollowed` shows what remains, and is expected to fail.

**Cost** Four lookups for each of those folders.

**For the changelog** Repointing a folder is refused if it takes back the date of a `Release` that is itself a symlink.
