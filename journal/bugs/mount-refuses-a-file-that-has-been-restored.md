# A mount refuses a file that has been restored

State: fixed

**Found by** `slipway-lab faults --far --afar --uploads --seed 57112`, in one of 17 runs. A model then found a way that repeats.

**How it showed.** A takedown was lifted, and the bytes were published again. For up to 5 s a mount said "permission denied" at the old path, which its only server gave.

**Cause.** `Session.CheckOrders` asked for a missed lift only if the entry was newer than the order, and an old path's isn't. A mount listens only every 5 s.

**Fix.** It always asks before it refuses. For an old entry it waits only briefly, and silence leaves the refusal standing.

**Test.** `TestAReaderThatMissedALiftAsksBeforeItRefuses`.

**Cost.** Each refusal takes a round trip. That cost was the reason for leaving it in 0.8.0, but refusals are rare.
