# A drain cuts a pipelined download

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** On SIGTERM with `--drain 10m`, a download whose client had sent its next request was reset 4 MB before its end.

**Cause.** The socket was closed once the kernel had the last bytes. With unread input, or on later input, the kernel drops those and sends a reset.

**Fix.** While the port drains, a connection stays open and discards requests until its bytes are acknowledged. The drain waits for that.

**Test.** `TestADrainFinishesADownloadWhoseClientHasAskedForTheNext` in `internal/serve/conns`.

**Cost.** A stop now waits, for up to `drain`, for a client that has stopped reading near the end of a response. Only Linux tells what is acknowledged.
