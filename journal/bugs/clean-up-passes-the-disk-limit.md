# Clean-up passes the disk limit

State: open, and partly fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** When 250,000 small files expired on a full mirror, its folder grew to 116 MB under a limit of 100 MB.

**Cause.** The checkpoint writes an index entry for each freed object, and ignored the limit.

**Fix.** It spends the reserve if its run needs the room. That alone left 108 MB, so new objects also count the run while it is being written.
That leaves 104 MB. The rest is untraced; a guess is that new objects don't count a merge of the index that is under way. No deterministic test shows it yet.

**Test.** `TestFreeingManySmallFilesStaysWithinTheDiskLimit` in `internal/store`, for the first part.

**Cost.** None.
