# One slow clock sets the origin's time

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Beside a dead node, a key for an hour expired in seconds, and `pin --at` named a later version.

**Cause.** The earlier of two clocks is safe for stamps, but was used for ends and dates too.

**Fix.** While no majority agrees, an entry has a span of time. A key's end counts from the late end, and its countdown bounds its life. A version's date keeps the span, inside which `pin --at` refuses, until the same leader can correct it (`origin/dates.go`).

**Test.** `TestOneSlowClockDatesNoVersionAndEndsNoKey`

**Cost.** A span whose leader is lost first stays for good.
