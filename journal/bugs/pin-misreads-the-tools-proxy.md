# Pin misreads the tools proxy

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** With proxy settings that work for plain sources (apt: a DOMAIN\user login or # in the password; dnf: NO_PROXY or a range), the pin fails: apt warns, exits 0 and never updates the source, and dnf fails.

**Cause** internal/distro/setup/pin/proxy.go, Proxy.route: url.Parse is stricter than apt, and only a lower-case no_proxy of names is read, where libcurl takes more.

**Fix** By a model. apt's login is escaped, and for dnf `NO_PROXY` and ranges count.

**Test** `TestAptsProxyLoginMayHaveAnyCharacter` and `TestDnfsProxyHasCurlsExemptions`, seen to fail on 0.6.0.
