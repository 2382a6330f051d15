# A removed node's clock still counts

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** A new key expired at once, and `pin --at` was wrong.

**Cause.** Readings were never dropped.

**Fix.** Only present voters' count.

**Test.** `TestOneSlowClockDatesNoVersionAndEndsNoKey`

**Cost.** None.
