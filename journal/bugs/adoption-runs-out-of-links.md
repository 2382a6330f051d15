# Adoption runs out of links

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** `--adopt` of a deduplicated ext4 copy in which 40,500 equal files share one inode exits 1 with "too many links" at every run.

**Cause** internal/read/export/adopt.go, lend, links one inode until it has ext4's 65,000 names, whatever maxEqual says. fetch, in build.go, then links the remaining equal files to that same inode, and doesn't handle EMLINK.

**Fix** By a model. A file that can take no more links is copied.

**Test** `TestAdoptionCopiesAFileThatCanTakeNoMoreLinks`, which fails on 0.6.0.
