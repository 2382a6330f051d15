# A long burst hides a tagged version's date

State: fixed

**Found by** a model that read the code of dates with bursts in mind.

**How it showed.** With over 10,000 retained versions, `pin --at` exited 6 and `/at/` gave 503 for the time of every older tag.

**Cause.** The search goes back from the head, and gave up at the first version whose date the checkpoint no longer has.

**Fix.** By a model. It then looks for a tag whose own dates cover the time.

**Test.** `TestATagsTimeIsFoundPastVersionsWhoseDatesAreDisplaced`, seen to fail without the fix, and the case.

**Cost.** None.
