# A large tag keeps out smaller ones

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** With `--keep-tags`, a tag of 2 bytes was never fetched, since a newer one didn't fit. The status didn't name it.

**Cause.** Each round began with the newest tag, and ended at the first that filled the disk.

**Fix.** The mirror frees what it has of that one and goes on. The status names each tag that failed, and a new tag ends the wait for the next round.

**Test.** `TestATagThatIsTooLargeKeepsOutNoOther` in `internal/mirror`.

**Cost.** Each tag that doesn't fit is fetched in vain in each round, where only the newest was.
