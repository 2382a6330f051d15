# A key in a small xz or bzip2 file was published

State: fixed

**Found by** a model that read the search for keys, and packed a key with each stock tool.

**How it showed.** A log of 1 MB that ended with a key was published if it packed to under 32 KiB. So was a small xz file with the key in its second block.

**Cause.** A file that small got only the quick search, which decodes 512 KiB and one block.

**Fix.** One that has either format's magic number gets the full search too.

**Test.** `TestASecretFarIntoASmallFileIsRefused`.

**Cost.** Such a file is decoded twice, in about 3 ms more at most. Packages are as before.
