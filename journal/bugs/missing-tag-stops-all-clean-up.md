# A missing tag stops all clean-up

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** A mirror whose source lacked one tagged version never freed anything again.

**Cause.** The tags' lease was released only after a round with no failure, and an old lease protects all that is stored after it.

**Fix.** After each round the lease is released, or renewed over just what the store has of unfinished tags, which needs no source. A stage that can't be fetched had the same fault by the code, and is renewed in the same way.

**Test.** `TestATagThatNoSourceHasStopsNoCleanUp` in `internal/mirror`.

**Cost.** None.
