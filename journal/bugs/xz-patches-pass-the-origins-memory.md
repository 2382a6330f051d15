# xz patches pass the origin's memory

State: fixed

**Found by** a model that tested patches on slow mirrors, on 0.8.0.

**How it showed.** Four archives of `xz -9` took a node to 1,100 to 1,260 MiB.

**Cause.** It described four at once, with no bound on their memory.

**Fix.** Each is weighed by its dictionary against 256 MiB, and [takes no more than that weight](xz-patch-passes-a-mirrors-memory.md).

**Test.** `TestTheMemoryForSlowPatchesFitsTheirPresets` in `internal/format/delta`.

**Cost.** Files of `xz -9` are described one at a time. One whose later blocks have a larger dictionary than its first gets no patch.
