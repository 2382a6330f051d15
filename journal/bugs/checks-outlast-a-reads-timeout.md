# Two checks make a read outlast its timeout

State: fixed

**Found by** a model that listed the limits in the journal.

**How it showed.** With frozen servers, a read with a timeout of 3 s took 12 s in a session that had been idle, and 11 s after a server had spoken of new takedowns.

**Cause.** Both checks ran before the read's clock began.

**Fix.** By a model. They run under that clock, and so does the wait for another read's fetch of takedowns. A read whose clock runs out in either fails. I first let it go on after the check for expiry, as it does when no server can say, but its next step then waited again. Going on after the check for takedowns would have let a short timeout give a taken-down file from the cache.

**Test.** `TestTheChecksBeforeAReadAreOnItsClock`, seen to fail without the fix when run with one read at a time. `TestAShortTimeoutDoesNotSkipNewTakedowns` guards the refusal.

**Cost.** With silent servers and a timeout under about 10 s, such a read now fails even if the file is cached. It used to succeed late.
