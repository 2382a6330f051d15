# Wrong bytes under a right CRC were served for good

State: fixed

**Found by** a model's independent review of the new send path.

**How it showed** A chunk that changes between its hash and its frame's CRC, as in bad memory, was sent in completed responses. The scrub passed it. It was still sent after
`verify` or a read had flagged it, and even after its repair.

**Cause** Responses stopped hashing, on the understanding that the scrub does. It checked only CRCs. Reads ignored the flag if the CRC was right, a cursor found the old frame beside
its neighbour with no look at the index, and a plain copy of it was never checked against anything but itself.

**Fix** The scrub hashes, as `verify` does. Once a frame has failed any check, each read from its pack is hashed until compaction retires that. A chunk is hashed as its plain copy is made.

**Test** `TestTheScrubFindsWrongBytesUnderARightCRC`, `TestAChunkThatHasFailedItsHashIsNotSentForItsCRC` and `TestNoPlainCopyIsMadeOfAWrongChunk`, each seen to fail without the fix.

**The window itself** That left stock tools getting such a chunk until the scrub came to it. Now every CRC is made first, and the same bytes are hashed afterwards. A bit that flips
before the CRC fails the hash, and one that flips after it fails the CRC, which is damage like any other.

| Bytes | How | Cost |
|---|---|---|
| Uploaded or fetched | `Record.VerifyToStore` makes the CRC, and the frame takes that one | None: the pass has moved. Slipway's clients now make it too. |
| Made or compressed by the server: manifest nodes, a patch's output, an adopted tree | The store makes the CRC, decodes and hashes. A CRC of the encoder's output alone would vouch for a flip in its input or tables. | A decode and a second hash |
| Compacted | The frame keeps its CRC | A pass less |
| Joined by the layout pass | Checked like a fetched one | A hash, in the background |
| Plain copies | `copies.Check` makes the CRC, and then hashes | None |

An object that comes with no CRC takes the second row, so a new caller is safe by default. The first attempt forgot the layout pass, whose tests found it at once.
`TestABitThatFlipsAfterTheHashIsNotGivenForItsCRC`, `TestABitThatFlipsDuringCompactionIsNotGivenForItsCRC` and `TestACopyThatWasSpoiltAfterItsHashIsNotGiven` were seen to fail without the fix.

**What is left** A bit can still flip in one response after its last check, as in any server.

**For the changelog** The scrub checks each object's SHA-256.
