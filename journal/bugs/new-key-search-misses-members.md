# Archives and diffs hide a key from the search

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** A key was published in a tar that had a cut-off zip or gzip file before it, in a zip that followed a `#!` line, and in a small file from `zstd --long=30`.
So was a credential in a unified diff, and a root key in JSON that escapes its slashes.

**Cause** Nearly any bytes continue a deflate block, so a cut-off stream ran on through later members, further than the search can go back. An archive had to begin at the file's start.
A frame that asked for a window over 128 MiB was passed over whole. A diff's `+` was taken for base64.

**Fix** Decoders stop at the end of a tar's member. A script is searched if its first 256 KiB have a stream. A zstd frame is decoded with a window of 128 MiB at most, as far as that will do.
Text with a PEM block is also searched as each side of a diff.

**Test** `TestASecretAfterATarsCutMemberIsRefused`, `TestASecretInAnArchiveThatFollowsAScriptIsRefused` and `TestASecretInAZstdFrameWithAHugeWindowIsRefused`, each seen to fail without the fix.
So was `TestFindSecret`, for the diffs. The tester's script passes.

**Cost** Scripts with an archive attached are decoded like other archives.

**What failed** Taking a zip's member for damaged unless another header follows passed the tester's script. But with text or zeros after the key, up to 40 of 40 cuts still hid it.

**Later** In a cpio archive, an `ar` archive or a zip, a cut-off deflate stream could still hide a compressed key that followed it. That ended when [the search was limited to small files](../key-search.md),
in which every magic number is tried: see `TestASecretAfterAnyArchivesCutMemberIsRefused`. UTF-16 in the middle of a file, and a compressed member of a tar that predates ustar, are among
[the encodings that the search misses](069-secret-guard-holes.md).

**For the changelog** Nothing: 0.4.0 searched no compressed file.
