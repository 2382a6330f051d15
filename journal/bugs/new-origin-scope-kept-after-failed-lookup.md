# One failed lookup of the origin loosens the rule on addresses for good

State: fixed

**Found by** a model that was reading the fix for [new-mirror-redirects-clients-to-loopback](new-mirror-redirects-clients-to-loopback.md). It was not shown on the real programs, and was never released.

**How it showed** If the origin's names didn't resolve when a mirror or mount first needed their scope, it allowed private addresses until it was restarted, though the origin was public.

**Cause** The fallback was cached like an answer.

**Fix** Only an answer is kept. After a failure the names are looked up again, every 30 s at most, when a request needs them.

**Test** `TestAFailedLookupOfTheOriginIsMadeAgain`, seen to fail with the fallback kept.

**Cost** While the origin's name servers are silent, requests to private addresses wait a second in every 30.

**For the changelog** Nothing.
