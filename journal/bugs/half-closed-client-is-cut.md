# A client that half-closes its connection gets a cut download

State: fixed

**Found by** a model that read the code.

**How it showed.** Of 20 clients that sent a request and then closed their sending half, as `nc -N` does, four got a 503 or part of a 1 MiB file. Under an upload limit all did. The stated length was right, so a client that checks it saw an error.

**Cause.** net/http cancels a request's context at the end of the client's stream, and the uplink took that for a client that had gone. Closing also stopped waiting for the last bytes then, so a takedown couldn't cut them.

**Fix.** The two kinds of client differ only in how they answer a further byte. So a response that waits for its turn sends one byte out of turn, and ends once the socket shows a reset. Readers' requests, on the redirector too, get a context that lasts until then. To ignore the end of the stream was weighed, but requests that were given up would then fill a full link's queue again.

**Test.** `TestAClientThatHalfClosesGetsItsWholeDownload` in `internal/serve`, which failed before the fix, and `TestAClientThatHasClosedWaitsForNoTurn` in its `uplink`.

**Cost.** A stock client that closes before its response has begun is noticed only at the first write, and up to 250 ms later. Each such request takes two more allocations. Systems other than Linux don't show the reset, and cut as before.
