# A key in a v7 tar or a binary cpio was published

State: fixed

**Found by** a model that read the search for keys, and packed a key with each stock tool.

**How it showed.** A gzipped key passed inside either.

**Cause.** Archives were known only by `ustar` and `07070`.

**Fix.** A binary cpio is known by its magic number, and a v7 tar by its header's checksum.

**Test.** `TestASecretAtTheEndOfALargeMemberIsRefused`. The case failed before, and passes.
