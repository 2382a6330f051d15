# Wget2's resume is wrong behind a cache

State: fixed, while a mirror of 0.9.0 has the file

**Found by** a model, as part of what remained of [hidden ranges](cdn-that-hides-a-range-splices-a-download.md).

**How it showed.** Behind a plain nginx cache, `wget2 -c` of a replaced image exited 0 with half of the old one.

**Cause.** No Wget2 was sent to `/v/N~whole/`, since a recursive one follows no redirect, and its first request couldn't be told from a plain one's.

**Fix.** By a model. [Its `Accept` tells](wget2-mirrors-no-download-behind-a-proxy.md), so a plain one that comes through a proxy is now redirected as curl is.

**Test.** `TestAProxiedDownloadGoesOnlyToAMirrorThatRefusesItsResume` and `TestWhichWgetIsRedirected`, both seen to fail without the fix, and the case.

**Cost.** None seen. `wget2 --chunk-size` behind such a cache never ends, as before.
