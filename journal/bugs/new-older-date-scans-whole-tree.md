# A file with an earlier `Date:` made the origin read the whole tree

State: fixed

**Found by** a model's independent test of the last fix for [bug 44](044-times-go-back.md). No release had it.

**How it showed** Replacing a git patch by one with an earlier `Date:` took 850 ms, against 44, in a tree of 600,000 files. Other publishers waited up to 1.3 s.

**Cause** When the date of any file fell, the origin searched the tree for symlinks named `Release` that might lead to it.

**Fix** The search is gone. A file whose content is that of a `Release` file (a `Date`, and a `Suite`, a `Codename` or a list of checksums) may not go back,
whatever its name, and whether or not a symlink leads to it. Searching only for such files would still have broken the rule that work follows the change, and
an index of symlinks would have changed the format.

**Test** `TestAnIndexBehindAnUnchangedSymlinkKeepsItsDate`, which fails with the search. Its indexes were a bare `Date` line, which can't be told from mail, and now
list a checksum. It doesn't measure work; the tester's script, which times it, passes.

**Cost** A copy such as `Release.old` that goes back needs `--allow-older-index`, which it didn't in 0.4.0. An edit to a file that has none of those fields, behind
an unchanged symlink, isn't checked.

**For the changelog** The check of apt's dates also covers a `Release` file that is kept under another name. Add `--allow-older-index` to take such a copy back.
