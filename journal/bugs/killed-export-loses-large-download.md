# Killed export loses large download

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** An export that is killed during a file of over 128 MB throws away all that had arrived of it, so time-limited runs never finish.

**Cause** internal/read/export/build.go, removePartials, and discardPartials in internal/read/session/download, delete every unfinished file. Only files of up to 128 MB go through the client's disk cache. By the code, any takedown, or 30 s without a server, costs the same.

**Fix** By a model. A partial file of 8 MiB or more is kept, and its chunks are checked and reused.

**Test** `TestAnExportResumesALargeFile`, which fails on 0.6.0.
