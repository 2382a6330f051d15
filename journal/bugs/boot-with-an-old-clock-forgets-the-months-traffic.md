# A boot with an old clock forgets the month's traffic

State: fixed

**Found by** a model that reviewed the design of the quota, on 0.8.0.

**How it showed.** After one start with a clock that was 40 days slow, the count was back at nothing.

**Cause.** The ledger's month went back with the clock, so the clock's return looked like a new month. A clock that was ahead lost the count too.

**Fix.** The ledger keeps the counts of the last three months that it has left, and takes one up again when its month returns.

**Test.** `TestAWrongClockLosesNoneOfTheMonthsCount` in `internal/serve/quota`.

What is sent while the clock is wrong counts towards the wrong month.
