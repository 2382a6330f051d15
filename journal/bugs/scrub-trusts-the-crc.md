# Wrong bytes under a right CRC were served for good

State: fixed

**Found by** a model's independent review of the new send path.

**How it showed** A chunk that changes between its hash and its frame's CRC, as in bad memory, was sent in completed responses. The scrub passed it. It was still sent after
`verify` or a read had flagged it, and even after its repair.

**Cause** Responses stopped hashing, on the understanding that the scrub does. It checked only CRCs. Reads ignored the flag if the CRC was right, a cursor found the old frame beside
its neighbour with no look at the index, and a plain copy of it was never checked against anything but itself.

**Fix** The scrub hashes, as `verify` does. Once a frame has failed any check, each read from its pack is hashed until compaction retires that. A chunk is hashed as its plain copy is made.

**Test** `TestTheScrubFindsWrongBytesUnderARightCRC`, `TestAChunkThatHasFailedItsHashIsNotSentForItsCRC` and `TestNoPlainCopyIsMadeOfAWrongChunk`, each seen to fail without the fix.

**What is left** Until the scrub comes to such a chunk, stock tools get it; 0.5.0 would have cut them off. Slipway's own clients hash everything.

**For the changelog** The scrub checks each object's SHA-256.
