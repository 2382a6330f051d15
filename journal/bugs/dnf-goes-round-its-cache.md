# Dnf goes round its cache

State: fixed

**Found by** a model that tested what the code assumes about outside tools and formats.

**How it showed** With `max_parallel_downloads=10` and the manual's cache plus fallback, dnf 4 takes about half its packages from the fallback while the cache is well (minor: the bytes are right).

**Cause** packaging/dnf/slipway.py, pin_on_load lists all servers, and dnf takes the next once it has 3 connections to one.

**Fix** By a model. At first dnf 4's plugin allowed at most three downloads at once, which another repository's limit could override. The list now [repeats the first server](../verified-indexes.md#keeping-dnf-off-the-origin).

**Test** `TestDnfTakesEveryPackageFromTheFirstNamedServer`, seen to fail on 0.6.0.
