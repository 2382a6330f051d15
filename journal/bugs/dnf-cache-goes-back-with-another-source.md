# Dnf cache goes back with another source

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** Adding a dnf 4 source whose name sorts earlier loses another source's cache (`dnf -C` fails), and removing it makes `dnf -C` exit 0 with an older version's index than dnf has shown.

**Cause** packaging/dnf's plugin, Slipway.pin_on_load: dnf names the cache for file:///proc/self/fd/N, and N is 200 plus the source's place among all sources.

**Fix** By a model. The descriptor's number comes from the source's name. One pair of names in 800 still collides.

**Test** `TestDnfKeepsASourcesCacheWhenAnotherComesAndGoes`, seen to fail on 0.6.0.
