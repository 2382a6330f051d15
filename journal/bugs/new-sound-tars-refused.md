# Sound tars are refused

State: fixed, but for xz's filters for Itanium and RISC-V

**Found by** a model that tested this round's code independently.

**How it showed** Tars from pzstd, from xz with a filter for executables, with an ignore file stored twice, or with a hard link to an excluded member exited 1.

**Cause** Each was a form that the reader didn't know.

**Fix** It knows them. The xz filters came last, once the project had a decoder of its own: delta, x86, ARM, Thumb, ARM64, PowerPC and SPARC, in any chain. The origin's check of indexes reads them too.
RISC-V's came with xz 5.6, and 5.4 was all there was to check against. Itanium's was not thought worth its code. For those the error says to pipe the tar through its decompressor.

**Test** `TestUnusualTarsAreAccepted`, `TestAnIgnoredMemberNeverLeavesThePublisher` and `TestAnXzTarWithAFilterIsAccepted`. `TestEachFilterIsUndone` checks each against the stock `xz`.

**Cost** 160 lines.

**For the changelog** Tars from pzstd, and hard links to ignore files or to excluded members, are accepted.
