# A key that follows a compressed file in a zip is published

State: fixed

**Found by** a model's independent test in this round.

**How it showed** `zip build.zip src.tar.xz root.key` was published with exit 0. So it was with a gzip, bzip2 or zstd file first.

**Cause** After its stream, a decoder reads on to see whether another follows, and so took the next member's magic number. A stream that was cut off, or a chance match of a magic number, took more.

**Fix** The search keeps the last 128 KiB of each layer. It goes back 16 bytes after a whole stream, and to just after the magic number, or as far as it can, after a damaged one.
It no longer opens a skippable zstd frame, where a chance match skipped up to 4 GiB.

**Test** `TestASecretRightAfterAnotherStreamIsRefused` and `TestASecretAfterAnXZThatIsCutAnywhereIsRefused`, seen to fail without the fix. The find's script and the case secret-guard-holes pass.

**Cost** 256 KiB of memory for each layer that is open.

**What failed, and wrong guesses** At first an xz stream that was cut near its end passed for whole. A trial with randomly damaged streams showed it, and the footer is now checked.

**For the changelog** Nothing beyond [the search of archives](069-secret-guard-holes.md), which 0.4.0 lacks.
