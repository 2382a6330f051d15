# A slightly wrong leader misdates versions

State: fixed

**Found by** a model that checked recorded histories with wrong clocks.

**How it showed.** With the leader 50 s slow, `pin --at` named a later version.

**Cause.** The leader preferred its own clock within a minute of the median.

**Fix.** That is now a second, and all voters are read.

**Test.** `TestOneSlowClockDatesNoVersionAndEndsNoKey`

**Cost.** None.
