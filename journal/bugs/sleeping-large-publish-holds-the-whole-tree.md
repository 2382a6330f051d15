# A sleeping large publish holds the whole tree

State: fixed

**Found by** a model that tested the origin's core.

**How it showed** Two minutes after 24 builders published together, a four-byte publish hung past its timeout.

**Cause** A publish with over 500 new nodes must be remade under a stamp above the head's. It guessed a lead, slept until the clock neared it, and doubled the lead each time that another overtook it. Rivals chose the same stamp, so each one's lead fed the next one's. After seven misses it slept while holding a reservation of the whole tree.

**Fix** The lead and the sleep are gone. Bulky publishes queue, and take the stamp `max(clock + 2 s, head + 1 s)`. See [bulky-publishes.md](../bulky-publishes.md). A publish gives its reservation up before it queues.

**Test** `TestLargePublishesTogetherWaitForNoClockAndRunNoStampAhead`.
