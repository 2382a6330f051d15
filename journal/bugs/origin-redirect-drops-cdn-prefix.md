# An origin node redirected out of its CDN's prefix

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed.** With `--redirect-by-hash`, apt, dnf and pacman got 404 for every file.

**Cause.** An origin node had no setting for its public URL.

**Fix.** `--advertise`, or `advertise` in its config, as a mirror has. A relative redirect would need no setting, but apt follows none.

**Test.** `TestAnOriginNodeRedirectsWithinItsAdvertisedPrefix`.

**Cost.** None.
