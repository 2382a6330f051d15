# After a burst, pin sends stock tools to the origin

State: open

**Found by** a model that looked for uses of a stamp as a time.

**How it showed.** One file was published 900 times, and then a large one. While the mirror fetched that, `pin --for` gave the newest version with the origin as its only URL. No answer was wrong.

**Cause.** The mirrors' version may stand in for the newest if it was superseded within ten minutes. The next root's stamp tells that, and one that is over ten minutes ahead isn't believed.

**To try.** The checkpoint has the true date, but takes megabytes, on the path of each `apt-get update`. A proof of one date, as tags have, would do. Believing the stamp would give a stale version for as long as it is ahead.

**Test.** `TestKnownARootThatABurstHasDatedAheadSeemsFresh` is expected to fail.
