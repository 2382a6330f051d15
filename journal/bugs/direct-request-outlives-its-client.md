# A redirector's request outlives its client

State: fixed

**Found by** a model that read the redirector's own HTTP server.

**How it showed.** A request that waited, as for the origin, went on after its client's connection had been reset.

**Cause.** Nothing reads from a connection while it is being answered directly.

**Fix.** By a model. The port looks at those connections four times a second. As under `net/http`, a client that has closed only its sending half is still answered.

**Test.** `TestADirectRequestEndsWhenItsClientHasGone`, seen to fail without the fix.

**Cost.** Nothing for each request.
