# A file with an earlier `Date:` made the origin read the whole tree

State: fixed

**Found by** a model's independent test of the last fix for [bug 44](044-times-go-back.md). No release had it.

**How it showed** Replacing a git patch by one with an earlier `Date:` took 850 ms, against 44, in a tree of 600,000 files. Other publishers waited up to 1.3 s.

**Cause** When the date of any file fell, the origin searched the tree for symlinks named `Release` that might lead to it.

**Fix** That search is gone. A file whose content is that of a `Release` file (a `Date`, and a `Suite`, a `Codename` or a list of checksums) may not go back,
whatever its name, and whether or not a symlink leads to it. Searching only for such files would still have broken the rule that work follows the change, and
an index of symlinks would have changed the format.

When the date of any other file falls, the origin makes the [bounded search](new-relinked-folder-hides-older-release.md) from the top of the tree.

**Test** `TestAFileThatReadsAsAnIndexKeepsItsDate`, which fails with only a search, and `TestAnIndexBehindAnUnchangedSymlinkKeepsItsDate`, which fails with none. Neither
measures work. The tester's script, which times it, passes: 75 ms against 57.

**Cost** A copy such as `Release.old` that goes back needs `--allow-older-index`, which it didn't in 0.4.0. An edit to a file that has none of those fields, behind
an unchanged symlink that the search doesn't reach, isn't checked.

**What failed** The first fix had no search at all, and gave the test's indexes a checksum so that it passed. A tester saw that the test had become weaker. It has its first form again.

**For the changelog** The check of apt's dates also covers a `Release` file that is kept under another name. Add `--allow-older-index` to take such a copy back.
