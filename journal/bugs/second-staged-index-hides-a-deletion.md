# A second staged index hid a deletion from the first

State: fixed

**Found by** a model that tested the recent fixes. Another model fixed it.

**How it showed.** One suite's index was staged, its package was deleted, and another suite's index was staged. The landing exited 0 with an index that named a missing package.

**Cause.** The landing compared only the head that the newest revision of each prefix had seen.

**Fix.** A revision records which lists it changed. Each list is compared with the head of the last revision that changed it. Comparing all lists with all heads would refuse one that was made after a package was replaced.

**Test.** The script `named_staged_twice`.

**Cost.** A landing makes one diff, and at most one bounded search, for each revision that still has a list of its own. That was not timed.
