# 17. Some HTTP clients stop at the first Zstandard frame

State: fixed

**Found by** a model's test of 0.5.0 with xh 0.24.

**How it showed** The client exited 0 with the first chunk of a 7 MB index.

**Cause** Each chunk was sent as a frame. RFC 8878 allows that, but several clients decode only one.

**Fix** Only a file of one small chunk gets zstd. All others get gzip, whose cached pieces already made one stream. The framing of chunks and the hand-made raw frame are deleted.

| Option | Verdict |
|---|---|
| A streaming zstd encoder for each response | Megabytes of memory for each slow reader, and no cache. Not built. |
| Join the chunks' blocks into one frame | A frame's blocks share their repeat offsets, so this is right only if the encoder never uses them at a chunk's start. That is a detail of one library. Not built. |
| **gzip** | Less code |

**Cost** For 32 MB of Debian's `Packages` over loopback, three runs each, alternately, on a shared machine: 9.71 MB against 9.12. The first request takes 0.20 to 0.23 s
against 0.19 to 0.27, and later ones 7 to 11 ms against 63 to 80, since the zstd path hashed every chunk again before it looked in its cache. The guess had been that gzip would be the slower.
A client that offers only zstd, or comes while all eight compressors are busy, gets the plain file.

**Test** `TestTextIsCompressedInOneFrameForThoseWhoAsk`, seen to fail without the fix.
