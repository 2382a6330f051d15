# Export keeps lost index after recover

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** After a `recover` that loses a version, an export dates the index back, so `pacman -Sy` behind nginx exits 0, keeps the lost index and gets 404 (the fix of recover-leaves-stock-index covers only servers).

**Cause** internal/read/export/links.go, dated, raises a file's time for symlinks only. Servers also raise it to Checkpoint.RecoveredAt (internal/serve/read.go, modified).

**Fix** By a model. What a recovery puts back is dated as the new version. Keeping later times in every comparison failed `TestRandomHistories`, so that applies only after a recovery.

**Test** `TestWhatARecoveryPutsBackGetsALaterTime`, which fails on 0.6.0.
