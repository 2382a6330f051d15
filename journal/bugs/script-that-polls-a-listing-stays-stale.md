# A script that polls a listing stays stale

State: fixed, but for the first minute

**Found by** a model that read [the fix for an old listing](script-gets-an-old-listing-and-new-sums.md), which had caused it.

**How it showed.** wget read a folder's sums once, and then asked for its listing every 2 s, waiting for a release. The listing stayed old, by the code for 30 minutes. Before that fix it took two.

**Cause.** An old listing now kept the visit alive, and only one that followed 3 s of silence could begin a command.

**Fix.** By a model. Once the visit has been stale for a minute, that needs no silence.

**Test.** `TestAScriptThatPollsAnOldListingMovesAfterAMinute`, seen to fail without the fix, and the case.

**Cost.** Such a script still waits for that minute, since its sums must fit what it lists. 0.8.0 gave it the new listing at once. `TestKnownAScriptThatPollsAListingSeesANewFileAtOnce` shows that.
