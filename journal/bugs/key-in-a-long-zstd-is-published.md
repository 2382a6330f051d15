# A key in a file from zstd --long=31 was published

State: fixed

**Found by** a model that read the search for keys, and packed a key with each stock tool.

**How it showed.** It passed if it lay beyond the first 256 KiB.

**Cause.** The decoder refused a window of over 128 MiB, and the search took that for damage.

**Fix.** It allows 2 GiB, or 256 MiB on a 32-bit machine.

**Test.** `TestASecretAtTheEndOfALargeMemberIsRefused`. The case failed before, and passes.

**Cost.** The publisher takes that memory for [a large file](small-long-zstd-files-take-the-publisher-gigabytes.md).
