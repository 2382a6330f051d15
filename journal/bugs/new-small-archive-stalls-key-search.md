# A small archive stalls the search for keys

State: fixed

**Found by** a model's independent test in this round. A fix of this round caused it, and no release has it.

**How it showed** A `.tar.gz` of under 1 MB with 40,000 files from `xz -9` took 100 s to publish. A gzip of repeated bzip2 headers took longer, and SIGTERM didn't stop it.
A real Go module of 39 MB, with many zstd test files, took 24 s.

**Cause** The search counted only decoded bytes. Opening a stream allocates its window, and that was free. Only a read of the file itself looked for cancellation.

**Fix** An xz block gets a window no larger than its content, which its chunk headers give. For that the search reads xz's framing itself, and so also bounds the window of every block, where it had
checked only the first. A zstd decoder is kept for the next stream. Opening streams and allocating windows each have an allowance like that of decoding. The search looks for cancellation as it decodes.
The three files now take 1 s, 4 s and 2 s.

**Test** `TestManySmallStreamsAreSearchedCheaply` and `TestTheSearchOfAFileThatHasBeenReadCanBeCancelled`, seen to fail without the fix, and `TestASecretInAnyXZBlockIsRefused`.
`TestAnXZWithAHugeWindowIsNotDecoded` tested a function that is gone, and now gives the same four windows to the reader. The find's script passes.

**Cost** A bzip2 decoder can't be reused. After about 4,600 of them, and one more for each 140 bytes read, bzip2 streams are passed over. Other kinds are still searched.

**What failed, and wrong guesses** Counting windows against the allowance for decoding was weighed and dropped: a few hundred small xz files would have ended the search of a whole archive.

**For the changelog** Nothing.
