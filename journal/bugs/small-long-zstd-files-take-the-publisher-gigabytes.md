# Small files from zstd --long=31 took the publisher gigabytes

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** Twenty files of 300 kB took it to 2.1 GB.

**Cause.** [Allowing that window](key-in-a-long-zstd-is-published.md) did. The decoder takes all of it at once. I had guessed that untouched memory would cost nothing, but Go clears what it uses again.

**Fix.** If under 4 MiB of the file is left, the search decodes with a window of 128 MiB.

**Test.** `TestManySmallStreamsAreSearchedCheaply`.

**Cost.** Such a stream is searched only up to a match that reaches further back. A larger one still takes its whole window, as its compressor did.
