# A stale mirror passes for fresh after a burst

State: fixed

**Found by** a model that looked for uses of a stamp as a time.

**How it showed.** One file was published 300 times, and the only mirror was then cut off. Eleven minutes later a client took its version with no warning, though the origin had a fix.

**Cause.** A stamp rises by a second for each change of one path, so it was five minutes ahead. The client took it for a moment at which the version had been the newest.

**Fix.** A stamp that is over a minute past the server's heartbeat isn't believed, since the origin signs one every 30 s. The heartbeat counts instead.

**Test.** `TestAStampThatABurstPutAheadKeepsNoOfferFresh`, and the case.

**Cost.** None was measured.

**What remains.** A hostile server can leave its heartbeat out, and so gain as long as the stamp is ahead. Ignoring stamps altogether would make every mirror that is a version behind look stale.
