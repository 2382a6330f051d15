# The redirector expired packages by its own clock

State: fixed

**Found by** a model that looked for rules which are enforced in two places.

**How it showed.** After the origin had been down for twice the retention, a deleted package gave 404, though `/v/1/` gave it.

**Cause.** `isOver` worked expiry out again from signed dates and the wall clock. Downtime doesn't count towards retention.

**Fix.** It is deleted. Once a minute [the history](../redirector-history.md) asks the origin and two mirrors which versions they have, and drops those that none has. While no origin node answers it drops none.

**Test.** `TestOnlyTheServersSayWhenAPackageExpires`, seen to fail without the fix. The test of a held version found a second 404, for a package whose last version had expired while an earlier one was held.

**Cost.** Two small requests to each of those servers, once a minute.
