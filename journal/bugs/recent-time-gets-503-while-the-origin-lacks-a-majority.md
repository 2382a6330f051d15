# A recent time gets 503 while the origin lacks a majority

State: fixed

**Found by** a model that read [the fix](at-a-time-gives-two-versions.md), within an hour of its landing. It was a regression from that.

**How it showed.** With one node of three up, `/at/` of the last minute gave 503 after 8 s. With none up it worked.

**Cause.** The redirector asked the origin whenever any node answered, and had no other answer when that failed.

**Fix.** By a model. For a second that its own checkpoint shows to be past, it gives the origin 4 s, and then goes by that.

**Test.** `TestARecentTimeIsAnsweredThoughTheOriginLacksAMajority`, seen to fail without the fix, and the case.

**Cost.** The first request for such a time waits those 4 s.
