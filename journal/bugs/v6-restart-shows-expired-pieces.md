# After a restart, a taken-down file's expired pieces are readable again

State: fixed

**Found by** a model's random histories of a store: publishes, expiries, readers, leases, collections and restarts. 8 of 500 showed it, and none with the fix.

**How it showed** A chunk that a taken-down file [shared only with an expired version](v6-expired-version-keeps-taken-down-pieces.md) was withheld. After a restart it was given by hash, until the collector next scanned its pack. A lease puts that off.

**Cause** The search for expired trees began at the collector's list of garbage, which a restart loses.

**Fix** The first search also reads the index, for unreferenced nodes and pieces. Only a request for such a piece starts it, or waits for it.
To withhold every unreferenced piece would be simpler, but then no relay could pass on a mended edition of the file as it arrived.

**Test** `TestAnExpiredPieceStaysWithheldAfterARestart`, seen to fail without the fix.
