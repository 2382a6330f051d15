# A cache's miss outlasted its timeout

State: fixed

**Found by** a model that tested clients and connectors, as a lead.

**How it showed.** With the origin frozen, a reader of a file that the mirror no longer had waited 110 s for a 503, with a timeout of 10 s.

**Cause.** Any answer restarted every read's [clock](../read-timeout.md), and a cache asks for news every few seconds. So do mounts and exports.

**Fix.** By a model. An answer to `/head` or `/watch` counts only for the read that asked.

The miss now takes 28 s, not 10. The mirror says that it lacks an object in the body of a 200, which restarts the clock until the rounds end, a timeout later. Other readers' downloads restart it too, by design.

**Test.** `TestAMissEndsInTimeThoughAMirrorGoesOnAnswering`, which took 80 s without the fix.

**Cost.** None.
