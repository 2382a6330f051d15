# check-indexes passes lists that it has not read

State: fixed, and in no release

**Found by** a model, on the real program. Each of these trees lacked a package, and got exit 0.

| The tree | Cause | Now |
|---|---|---|
| Had `Packages.lzma` or `.lz4`, or a pacman database in such a form, beside any other index | The name was taken for no index's. | It is unreadable, and `--skip` is the way on. |
| Had two stanzas with no empty line between them | The second's fields replaced the first's. | A repeated field is a problem. |
| Had a `Packages.xz` that was cut off before a block | The decoder takes that for the end. | Padding follows the stream, which only a whole one accepts. |
| Had `dists`, a suite or `repodata` as a symlink to another archive's | Indexes were read only at their real path, and so checked against the other archive's pool. | Such a link is followed too. |

**Test** `TestOddIndexesAreProblems` and `TestAnIndexBehindASymlinkIsCheckedFromWhereClientsSeeIt`. Seen to fail without the fix.

**What is left** Only a file's strongest hash is compared, while apt also rejects a wrong weaker one.
