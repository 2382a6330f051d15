# Files of 5 MB from zstd --long=31 still took the publisher gigabytes

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** Twenty took it to about 4 GB.

**Cause.** [The narrower window](small-long-zstd-files-take-the-publisher-gigabytes.md) was only for streams under 4 MiB, and four others ran at once.

**Fix.** A stream of up to 32 MiB gets a window of at least 32 times its length. Searches of such files go one at a time. The case now peaks at 361 MiB.

**Test.** `TestManySmallStreamsAreSearchedCheaply` covers the narrowing, and only the case the peak.

**Cost.** Such files are searched on one core, and one of over 32 MiB still takes 2 GiB.
