# Publishes of a million symlinks together passed a node's memory

State: fixed

**Found by** the model that gave the index check its budget, by reading.

**How it showed.** It was not tried on the real programs. Each such request holds a catalog of 250 MB until it ends.

**Cause.** The limit of 400 MiB was for each request's tree, and not for their sum.

**Fix.** What requests add beyond 16 MiB counts together. One that finds no room is asked to try again, and gives its part back, so that another goes on.

**Test.** `TestLargeRequestsShareTheRoomForMarks`.

**Cost.** Such a publish sends its changes again, and exits 6 if the others outlast its timeout. Prepared stages aren't counted.

**Not built.** To wait would hold the memory so far, and the holder may itself be waiting for the other in the queue of large publishes.
