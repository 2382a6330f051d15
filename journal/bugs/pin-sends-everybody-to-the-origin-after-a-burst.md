# After a burst, pin sends stock tools to the origin

State: fixed

**Found by** a model that looked for uses of a stamp as a time.

**How it showed.** One file was published 900 times, and then a large one. While the mirror fetched that, `pin --for` gave the newest version with the origin as its only URL. No answer was wrong.

**Cause.** The mirrors' version may stand in for the newest if it was superseded within ten minutes. The next root's stamp tells that, and one that is over ten minutes ahead isn't believed.

**Fix.** By a model. Only when that stamp is so far ahead, the reader fetches the checkpoint, which has the true date. It allows 2 s, and then names the origin as before.

**Test.** `TestAStockToolIsGivenTheMirrorsVersionThoughABurstHasStampedAhead`, seen to fail without the fix, and the case. It replaces a test that asked for the stamp to be believed.

**Cost.** In that state each pin takes a checkpoint from the origin, which can be megabytes. `pin --mirror` at a mirror that is behind still warns that nothing shows its version to be the newest.

**What was weighed.** A proof of one date, as tags have, would be smaller, but is a new call. Believing the stamp would give a stale version for as long as it is ahead.
