# Large publishes together wait for minutes

State: fixed

**Found by** a model that tested the origin's core.

**How it showed** Twelve builders landed after 1, 3, 10, 25, 56 and 119 s, on an idle origin.

**Cause** A publish with over 500 new nodes must be remade under a stamp above the head's. It guessed a lead, slept until the clock neared it, and doubled the lead each time that another overtook it. Rivals chose the same stamp, so each one's lead fed the next one's.

**Fix** The lead and the sleep are gone. Bulky publishes queue, and take the stamp `max(clock + 2 s, head + 1 s)`. See [bulky-publishes.md](../bulky-publishes.md).

**Test** `TestLargePublishesTogetherWaitForNoClockAndRunNoStampAhead`.
