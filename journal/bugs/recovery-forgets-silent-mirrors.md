# A recovery forgets the silent mirrors

State: fixed

**Found by** a model that tested recorded histories under faults on 0.6.0.

**How it showed.** After `recover --backup`, `watch --reached 0.9` and `status --wait --fraction 0.9` passed with one mirror of three.

**Cause.** The known mirrors were a table in each node's own store, which no backup has.

**Fix.** A leader whose table is empty, or older than the last recovery, counts every mirror key as silent. Counting all keys always was weighed: it would hold up `watch` for each volunteer who has a key and has yet to start.

**Test.** `TestSilentMirrorsStillCountAfterARecovery` in `e2e`.

**Cost.** After a recovery, keys that were never used count as silent mirrors for 7 days, or until they are revoked.
