# 58. A taken-down file says "try again"

State: fixed (the other cases of 58 have their own entries)

**Found by** models' independent tests of 0.4.0.

**How it showed** `cat good bad` exited 6 for good, and printed nothing, once `bad` was taken down. After a lift, a read of the erased file through a newer
symlink gave 503 and exit 6.

**Cause** `Prefetch` fetched content without looking at the orders. And resolving a path raises the entry's stamp to the symlink's, so the file was taken
for one that had been published after the lift.

**Fix** `Prefetch` leaves the files that an order names to their reads. Clients and servers explain a missing file by its own stamp.

**Test** `TestPrefetchLeavesATakenDownFileToItsRead`, `TestAnErasedFileSaysSoThroughANewerSymlink` and `TestAnErasedFileGives451ThroughANewerSymlink`.
The cases takedown-as-unavailable and symlink-to-erased-file-says-unavailable pass.

**Cost** None.

**For the changelog** A taken-down file gives 451 and exit 9 also beside other files, and through a symlink that is newer than a lift.
