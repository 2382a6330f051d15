# apt keeps a Release that was pulled before its revert

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** A bad suite was deleted, or its `Release` taken down, and then reverted. The revert and every `apt-get update` exited 0, but apt kept the bad index and fetched the withdrawn package.

**Cause.** The origin compared a `Date` only with that of the head's file.

**Fix.** By a model. If the head has no such file, or an erased one, the origin looks for the last in the newest 1,000 retained versions. It refuses an earlier date, and the return of the file that an erased one replaced.

That misses a `Release` whose versions have all expired, and one that comes back through a new symlink.

**Cost.** Up to 1,000 lookups for each new suite's dated `Release`. In a tester's run, 3,000 new ones over 1,000 versions took 6 s, where they took 0.35.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestAnIndexThatWasPulledKeepsItsDateOnceItHasExpired` and `TestAnIndexThatComesBackBehindANewSymlinkKeepsItsDate`.
