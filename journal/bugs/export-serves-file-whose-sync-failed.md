# Export serves file whose sync failed

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** After one failed sync (a thin volume's pool fills briefly), the next export run exits 0 and puts in service a file that never reached the disk; once it leaves the page cache it is zeros, in every later tree.

**Cause** internal/read/export/build.go, prepareFile. After a failed sync Linux marks the pages clean, and reports the error only once. The next attempt hashes the file from the page cache, keeps it, and its own sync then succeeds with nothing written.

**Fix** By a model. A resumed build syncs a file and drops its cached pages before it hashes it.

**Test** `TestAnExportKeepsNoFileWhoseSyncFailed`, which fails on 0.6.0.
