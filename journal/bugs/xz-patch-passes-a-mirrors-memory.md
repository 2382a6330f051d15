# An xz patch passes a mirror's memory

State: fixed

**Found by** a model that tested patches on slow mirrors, on 0.8.0.

**How it showed.** One archive of `xz -9` took a mirror of 200 MiB to 390 to 460.

**Cause.** Rebuilding had a fixed 320 MiB, whatever `memory` was. Each text's buffer also doubled as it grew, and the estimate left the old ones out.

**Fix.** Each text gets its final buffer at once, a quarter more than its dictionary and a chunk, so the estimate is a bound: 31 MiB for `xz -6`, which took about 50. The budget is 32 MiB and a quarter of any `memory` beyond the default, and a file that needs more comes whole. The case's mirror took 41 MiB.

**Test.** `TestASlowPatchLeavesOutAFileThatPassesTheMemory` in `internal/format/delta`.

**Cost.** A default mirror rebuilds one file at a time, and a large one of `xz -9` not at all; that takes `memory = "800MiB"`. No note gives a file's dictionary, and old mirrors couldn't read one that did. So the mirror still waits for such a file's patch and fetches it, usually a fifteenth of the file, before it finds that out.
