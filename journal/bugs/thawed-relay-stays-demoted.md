# A thawed relay stays demoted

State: fixed

**Found by** a model's [runs on real machines](../where-the-time-goes.md#what-stands-in-the-way).

**How it showed.** After a minute of freezes one region had 16 of its 24 gigabit relays at work, and its median lag had gone from 1.49 s to 2.27.

**Cause.** A frozen relay gives its followers nothing, and was rated as one that lags: for 15 s, and a minute the second time.

**Fix.** A relay that comes back from a missed check-in gets the standing that it had at its last one. For a round, followers that have passed it over aren't heard, since they may be speaking of the pause. That holds once in ten minutes, or a relay could shed each penalty by falling silent.

**Test.** `TestARelayIsTrustedAgainAsSoonAsItHasThawed` in `internal/origin/fleet`. It wasn't measured on real machines.

**What remains.** A freeze that misses no check-in, of 3 to 10 s, still counts as a lag. A relay that is really slow, and misses one, is found out up to 15 s later.
