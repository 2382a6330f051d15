# 44. A `Release` date or a path's time goes back

State: fixed, with [a later fix](new-relinked-folder-hides-older-release.md) for one layout of symlinks

**Found by** a model's independent test of 0.4.0, and in the project's own manual.

**How it showed** Reverting a repointed `dists/stable` took its date back. `--keep-times` gave a path an older time than it had in an expired version, and wget kept
the old file.

**Cause** The origin compared only a file with the file that it replaced, and looked only through retained versions.

**Fix** It follows each changed symlink in the old and new trees, and compares the dates there. It reads two more forms of date, and the zone `Z`. Once a version has
expired, it asks the permanent record whether a folder has ever held anything, and keeps no times where that can't say.

A file of any other name is checked too, if its content is that of a `Release` file. The first attempt [searched the whole tree](new-older-date-scans-whole-tree.md).

**Test** `undone.txt`, `TestAnIndexBehindAnUnchangedSymlinkKeepsItsDate` and `TestTimesAreKeptOnlyInFoldersThatNoVersionHasFilled`, all
seen to fail without the fix, the script at an earlier step;
`TestEveryFormOfDateThatAptReadsIsRead`. The cases older-release-through-symlink and keep-times-lowers-time pass.

**Cost** A publish with `--keep-times` that makes a folder reads the whole record. No times are kept after a recovery. A dry run follows no symlinks. The leader reads
the first chunk of each file that replaces another, which was not timed.

**For the changelog** Repointing a symlink, or editing the file behind one, no longer takes an apt index back in time unless `--allow-older-index` is given. `--keep-times` never lowers a path's
time.
