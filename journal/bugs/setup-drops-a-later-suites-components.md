# Setup drops a later suites components

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** `setup apt --suite stable --suite testing` exits 0 and silently leaves out components that only the second suite has, though the default is "all".

**Cause** internal/distro/setup/apt.go, apt.inspect takes the default from the first suite's Release, and install writes one stanza for all.

**Fix** By a model. Each suite has its own stanza.

**Test** `TestSetupAsksForAllThatTheTreeOffers`, which fails on 0.6.0.
