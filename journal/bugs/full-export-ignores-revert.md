# Full export ignores revert

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** An export whose disk was filled by a too-large version stays on its old version for good, with the disk 100% full, even after that version is reverted and after a restart.

**Cause** internal/read/export/export.go, advance: plan must write a log entry and the state before build may delete anything from the work tree, and makeRoom (trees.go) deletes only free trees, never the work tree or its files.

**Fix** By a model. On a full disk, the work tree of a superseded version is deleted.

**Test** `TestAnExportThatAVersionHasFilledTakesItsRevert`, which fails on 0.6.0.
