# The packaged nginx gives a taken-down package

State: fixed

**Found by** a model that read the packaged nginx file beside the rules for takedowns.

**How it showed.** The redirector gave 451, and nginx in front of it went on giving the package.

**Cause.** nginx could keep a write-once file for the retention, and never asked again.

**Fix.** By a model. Such an answer has `X-Accel-Expires: @1`, so nginx keeps it as expired and asks before each use. The packaged file asks with a condition, and gets 304. The guide for CDNs lists the plain paths among what to purge.

**Test.** `TestBehindNginxPackagesHitAndIndexesStayFresh`.

**Cost.** A request to the redirector for each hit. A copy of 0.8.0's file lacks `proxy_cache_revalidate`, and fetches each package whole. What nginx kept before the upgrade must be deleted, and a taken-down file stays on its disk, unserved, until it is evicted.
