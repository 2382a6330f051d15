# Export repair fails on bad sector

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** The manual's check-and-mend recipe (and any `--adopt`) exits 1 at every run on a file with an unreadable sector, and mends nothing.

**Cause** internal/read/export/adopt.go, lend, returns the error of reading the copy. copyFromSource, in build.go, downloads such a file.

**Fix** By a model. A file of the copy that can't be read is downloaded.

**Test** `TestAdoptionFetchesAFileThatItCannotRead`, which fails on 0.6.0. A file with no permissions stands for the bad sector.
