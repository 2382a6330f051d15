# A steady download is cut when others join

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** A client that read 20 kB/s without a pause was cut after a minute, once eight more downloads had begun.

**Cause.** More responses lower each socket's limit on unsent bytes. One that already held megabytes took no write for minutes, which counted as its client's silence.

**Fix.** Bytes that the client has acknowledged also end a silence.

**Test.** `TestAClientThatTakesWhatItsSocketHoldsIsNotCut` in `internal/serve/uplink`.

**Cost.** A system call every 5 s for each blocked download.
