# A peer that couldn't reach the version gave no index, and passed its health check

State: fixed

**Found by** a model that read the redirector's health check.

**How it showed.** The others offered a version that only the origin had. The one with no route there gave 503 for indexes, and 200 for `/healthz`.

**Cause.** The check judged its own offer, and a visit gets the peers' floor.

**Fix.** [The same](full-peer-gives-503-and-passes-healthz.md): it judges the floor. That also [rises later](../redirector-history.md#the-floor), when somebody takes a version.

**Test.** `TestAPeerThatCanGiveNoIndexFailsItsCheck` and `TestAVersionThatNobodyHasTakenIsWithdrawnWhenItsServersFail`, both seen to fail without the fix. The case was also run with a request added at another peer.

**Cost.** As there.

**Not built:** fetching the indexes from the peer that has them.
