# Saving a large checkpoint takes a mirror past its memory

State: fixed

**Found by** a model's [runs of `slipway-lab age`](../five-years.md). 0.8.0 has the same code.

**How it showed.** With five years of deleted packages and suites, a default mirror peaked at 227 MiB beside 5,000 files, and at 310 beside 2 million.

**Cause.** The checkpoint is one value in the store's catalog. That built its lines in memory, twice over and in base64: 94 MiB for a value of 14.

**Fix.** A large value is streamed to the file. The same runs peaked at 198 and 197 MiB, of which about 33 is the program's own file.

**Test.** `TestALargeValueIsWrittenInLittleMemory` in `internal/store/catalog`.

**Cost.** Such a value rewrites the catalog where it was appended. That is at most five times its size, and the next write would often have done so.
