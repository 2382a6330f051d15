# A stale list in xz with a filter lands

State: fixed

**Found by** a model that reproduced a known bug.

**How it showed.** `Packages.xz` was made with `xz --x86` from the old list, beside a sound `Packages.gz`. It landed, and every `apt update` failed.

**Cause.** A form that couldn't be unpacked passed beside one that could.

**Fix.** The x86 filter changes only bytes that no UTF-8 text has, so such a file is read, and refused if it has any. Any other filter is refused, since apt would take that form. xz's checksums are now compared too.

**Test.** `TestOnlyATextThatItsFilterHasLeftAloneIsGiven` and `TestAWrongChecksumIsFound`.

**Cost.** A CRC over each xz list's text. A list with the delta filter, or one for another processor, needs `--allow-missing`.

lzip, lzop, lrzip and compress still pass beside a readable form. apt fetches none of them, and pacman's one database is refused in them.
