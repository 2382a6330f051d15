# An expired version keeps a taken-down file's pieces readable

State: fixed

**Found by** a model that checked the promises under faults.

**How it showed** A file was taken down while another edition of it was only in a version that had just expired. With one origin node down or catching up, the others gave the shared chunks by hash for 5 to 60 s.
Once freed, they also stayed in a pack's dead space.

**Cause** A store took a count above zero to mean that another file needs a chunk. But an expired version keeps its counts while a lagging peer, a download or a lease holds it, on mirrors too.
And once the chunk list was erased, nothing said that the chunk had been the file's.

**Fix** A store remembers the pieces of such files (`store/pieces.go`). When one is asked for, it checks whether expired trees explain its whole count (`store/expired.go`). The collector erases one as it frees it.
A store can't know the pieces of a file whose chunk list it never had, or that it erased before this fix. To it they are only the other file's.

Two simpler ways were not built. Ending the wait for a peer at each order misses downloads, leases and later expiries. Withholding all that only expired versions have would make every reader wait for a search at each expiry.

**Test** `TestAnExpiredVersionKeepsNoPieceOfATakenDownFileReadable`, seen to fail without the fix, and `store/expired_test.go`.
