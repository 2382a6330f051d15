# dnf 5's user is told to run `slipway pin`

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** The notice of an expired index advised a command that doesn't refresh dnf's.

**Cause.** The action made its list as a script would.

**Fix.** By a model. It advises `dnf makecache --refresh`.

**Test.** `TestDnf5IsToldItsOwnCommandForAnExpiredIndex`, on the real action, seen to fail without the fix.

**Cost.** None.
