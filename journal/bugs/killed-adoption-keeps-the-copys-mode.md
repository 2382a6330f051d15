# Killed adoption keeps the copys mode

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** After a killed `--adopt` is run again with exit 0, the file it was reading keeps the copy's mode 640 in the tree in service.

**Cause** internal/read/export/adopt.go, lend, links first and sets the mode last. On resuming, looksLike (cursor.go) checks only the owner's x bit.

**Fix** By a model. A resumed build sets the mode of each file that it keeps.

**Test** `TestAResumedBuildSetsTheModeOfWhatItKeeps`, which fails on 0.6.0.
