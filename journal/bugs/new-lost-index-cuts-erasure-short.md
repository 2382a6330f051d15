# A server that loses its index during an erasure complies too soon

State: open

**Found by** a model's reading of the store, after another's test had once seen taken-down bytes kept on a full thin volume. It was shown in a test of the store, not on the real program.

**How it showed** The pack with a large file's chunk list had been deleted, and one with its chunks had not, when the index was lost. The server rebuilt the index and complied.
The chunks stayed until the collector freed them: half a minute, or until the leases that were open at the rebuild end.

**Cause** The marks on packs are saved with the index. A rebuild takes the chunks for loose objects, and nothing ties them to the order. A disk that is too full for a
checkpoint gives up the old one first, so a crash is then enough.

**Fix** None. Three were weighed, and none was built:

- Freeing all loose objects after a rebuild would cost each upload and first copy its progress, for as long as any order exists.
- Holding the report back would make it wait for them, and fail runs with `--once`.
- Saving the chunks' IDs needs room on a disk that has none, and would shred those of a mended file that is being uploaded.

**Test** `TestKnownAnErasureThatLostItsIndexHalfwayIsCompleted`, which is expected to fail. It also checks that the next collection erases the chunks.
