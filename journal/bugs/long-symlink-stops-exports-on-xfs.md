# Long symlink stops exports on xfs

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** One published symlink with a target of 1,100 bytes stops an export on XFS from taking any later version.

**Cause** internal/read/export/build.go, prepare, fails the build on any error of symlinkat. XFS takes targets of under 1,024 bytes.

**Fix** By a model. Such a symlink is left out, with a warning.

**Test** `TestAnExportLeavesOutASymlinkThatXFSCannotHold`, which fails on 0.6.0.
