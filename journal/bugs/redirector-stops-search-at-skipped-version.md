# Redirector stops search at skipped version

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** With the origin down, `curl -C -` through a second redirector exits 0 with a spliced image, though a mirror still holds the version with the old content.

**Cause** internal/read/redirector/files.go, searchVersions, ends at History's first error, which is the first version that the mirrors skipped. checkUnchanged then allows the resume though the search was not whole.

**Fix** By a model. A search with a gap gives 503 to a resume.

**Test** `TestAResumeIsRefusedIfAVersionCannotBeSearched`, which fails on 0.6.0.

**Since 0.8.0** the redirector keeps no record of changes, and no URL has `?no-resume`. [Only write-once paths are resumed blindly](../immutable.md), and that needs no search of versions, so its tests have gone.
