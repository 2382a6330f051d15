# An old origin refuses every new suite

State: fixed

**Found by** a model that aged an origin at its users' sizes, on 0.8.0.

**How it showed.** After 200,000 deleted packages and 85,000 deleted suites, no new suite could be published.

**Cause.** A suite's date was refused once the whole checkpoint had 12 MiB, and no record can be deleted.

**Fix.** Dates have [a budget](deleted-packages-lock-registrars-out.md). Past it, new suites share 4,096 records of a new section, `j`, each of which keeps the 12 dates that were set last. To remember no date at all would have ended the check for every later suite, in silence.

**Test.** `TestSuitesNeverRunOutOfRoom` in `internal/origin/state`.

**Cost.** A new section, which released mirrors pass on unread. After 40,000 suites, one that has gone without an update for about 50,000 others' is forgotten, so an older `Release` could land there after it has been deleted.
