# apt that retries keeps missing a new repository

State: fixed

**Found by** a model that read the new rules for visits, before they were released.

**How it showed.** A new first source, which only the new version had, gave 404 at each of 18 tries.

**Cause.** The visit's first entry point now came second, with no pause before it, so no round began.

**Fix.** By a model. As for [a poller of fewer repositories](poller-of-fewer-repositories-stays-stale.md). The case's fourth try succeeds.

**Test.** `TestAPollerWithAPauseInEachCommandIsNotMixed`, in its first row.

**Cost.** Three tries still fail, if they follow another command within two minutes. 0.8.0 failed for a minute.
