# A bad sector in the log stops every start

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** The node exited 1 with an I/O error.

**Cause.** Any error of the read was fatal.

**Fix.** What came before the sector is used, as a damaged log.

**Test.** `TestALogIsReadUpToABadSector`

**Cost.** None.
