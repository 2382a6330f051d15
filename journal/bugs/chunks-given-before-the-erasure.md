# A mirror gave a withdrawn file's chunks until its erasure began

State: fixed

**Seen:** in about one of 3,000 cases of `TestTakedownsAgainstModel`, a mirror gave a chunk by hash just after the order. It didn't say that it had complied. It was never released.

**Cause:** a mirror may have a file's chunks without their list, after a patch or the loss of a pack. It then withholds every unreferenced object in a suspect pack.
But only the erasure found that the list was missing, and an earlier order may hold that up for hours.

**Fix:** the search for remnants, which runs from the order on, notes a missing list. `TestChunksWithoutTheirListArePendingUntilTheTransferEnds` fails without that.
