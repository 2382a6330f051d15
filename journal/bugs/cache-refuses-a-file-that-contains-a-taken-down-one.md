# Slipway's client couldn't read through a cache a file that contains a taken-down one

State: fixed

**Found by** the project's own manual.

**How it showed.** The read failed with an error, though the file could be had by its path.

**Cause.** One of its chunks is the withdrawn file, which the cache wouldn't give by hash. A cache counts no references, so it can't tell that another file needs it.

**Fix.** Its sources can. The cache asks them, and passes the chunk on if one that obeys the order gives it. While a source answers, it drops its copy every 5 s, so that doesn't outlast the larger file. A fallback by path in the client would have been needed in each way of reading, and would not have helped older clients.

**Test.** `TestAFileThatContainsATakenDownOneCanBeRead`, seen to fail without the fix.

**Cost.** That larger file usually can't be read while all sources are down. A mirror or an origin node still refuses the chunk for the seconds in which it reads its manifests, since it can't yet tell.
