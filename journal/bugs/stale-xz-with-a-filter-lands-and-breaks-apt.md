# A stale list in xz with a filter lands

State: fixed

**Found by** a model that reproduced a known bug.

**How it showed.** `Packages.xz` was made with `xz --x86` from the old list, beside a sound `Packages.gz`. It landed, and every `apt update` failed.

**Cause.** A form that couldn't be unpacked passed beside one that could.

**Fix.** A form that can't be unpacked is refused, since apt would take it. The decoder [undoes xz's filters](new-sound-tars-refused.md), and compares its checksums.

**Test.** `TestEachFilterIsUndone` and `TestAWrongChecksumIsFound`.

**Cost.** A CRC over each xz list's text. A list with the filter for Itanium or RISC-V needs `--allow-missing`.

lzip, lzop, lrzip and compress still pass beside a readable form. apt fetches none of them, and a pacman database in one passes unread, unless it replaces one that was read.
