# One lying mirror ends a client's wait for the origin

State: fixed

**Found by** a model's independent test of 0.4.0, while the known bugs were being fixed.

**How it showed** With a parked host listed, `cat` exited 7 at once during a restart of the origin.

**Cause** Any failed verification made the whole attempt "corrupt", and only "unavailable" was repeated.

**Fix** An attempt is repeated while any server is down. An order also explains a file of which only a liar had a copy.

**Test** `TestALiarDoesNotEndTheWaitForTheOrigin`. Seen to fail without the fix. The tester's script passes.

**Cost** With a liar and a dead server, exit 7 comes only after `--timeout`.

**For the changelog** One bad mirror could end a client's wait for the origin.
