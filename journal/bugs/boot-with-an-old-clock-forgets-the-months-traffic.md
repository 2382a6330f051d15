# A boot with an old clock forgets the month's traffic

State: fixed

**Found by** a model that reviewed the design of the quota, on 0.8.0.

**How it showed.** After one start with a clock that was 40 days slow, the count was back at nothing.

**Cause.** The ledger's month went back with the clock, so the clock's return looked like a new month. A clock that was ahead lost the count too.

**Fix.** The ledger keeps the counts of the last three months that it has left, and takes one up again when its month returns.

**Test.** `TestAWrongClockLosesNoneOfTheMonthsCount` in `internal/serve/quota`.

**Traffic meanwhile.** That fix dropped what was sent while the clock was in an earlier month. It is now added when the clock jumps, by more than a day, back to the month that it left and past the moment. To add it at every return would be wrong: a clock that was ahead, and was put right, would carry a whole month into the next. `TestTrafficWhileTheClockIsInAnEarlierMonthCounts` and `TestAClockThatWasAheadCarriesNothingIntoTheNextMonth` show both.

The ledger can still be fooled. If the clock was ahead, and the server is then stopped for over a day, from before the month's end until after the date that it had shown, the new month's count is too high. What is sent while the clock is in a later month counts towards that month.
