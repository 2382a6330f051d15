# A package that was deleted in a burst is refused in a later outage

State: fixed

**Found by** a second model, which recorded clients under bursts and faults.

**How it showed.** About half of twelve replaced packages got 503 while the origin was down.

**Cause.** That of [the first model's find](origin-down-after-a-burst-refuses-deleted-packages.md).

**Fix.** The same.

**Test.** `TestWithTheOriginDownAPackageIsFoundBehindALongBurst`, seen to fail without the fix, and the case.

**Cost.** The same.
