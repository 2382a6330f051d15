# Large publishes together date files centuries ahead

State: fixed

**Found by** a model that tested the origin's core.

**How it showed** With stamps 10 s ahead, six builders of 600 folders each ran them past the year 9999 in 20 s. `/status` then gave 503 for good.

**Cause** A publish with over 500 new nodes must be remade under a stamp above the head's. It guessed a lead, slept until the clock neared it, and doubled the lead each time that another overtook it. Rivals chose the same stamp, so each one's lead fed the next one's.

**Fix** The lead and the sleep are gone. Bulky publishes queue, and take the stamp `max(clock + 2 s, head + 1 s)`. See [bulky-publishes.md](../bulky-publishes.md). A repository whose stamps have already run away has no way back yet, and the state doesn't yet refuse such a stamp.

**Test** `TestLargePublishesTogetherWaitForNoClockAndRunNoStampAhead`.
