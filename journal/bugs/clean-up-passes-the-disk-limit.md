# Clean-up passes the disk limit

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** When 250,000 small files expired on a full mirror, its folder grew to 116 MB under a limit of 100 MB.

**Cause.** Four writers each took the same room: the index run of a checkpoint, a merge of runs, the refill of the reserve after a clean-up, and new objects that were all admitted before any was written.

**Fix.** Each now counts the others. The reserve is spent for a run, and is refilled only within the limit.

We first guessed at the merge alone. A listing of the folder at each peak showed the reserve at its full size, and then packs growing beside an index that stood still.
Spending the reserve left a peak of 108 MB, and counting the run 104 to 105. With the refill and the merge it was 101 to 105 in six runs, and with the admitted objects 99.9 to 100.05.
The last 55 kB come when the catalog grows, which must always be allowed, since that records an expiry.

**Test.** `TestFreeingManySmallFilesStaysWithinTheDiskLimit`, `TestCleanUpRefillsTheReserveOnlyWithinTheDiskLimit` and `TestWritersThatWaitForTheDiskShareTheRoomUnderItsLimit` in `internal/store`, each seen to fail. Only the case covers the merge.

**Cost.** None.
