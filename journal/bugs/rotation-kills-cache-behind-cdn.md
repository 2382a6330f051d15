# A rotation stopped a cache behind a CDN

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** After a plain `rotate`, with no takedown ever, a cache whose source is behind a CDN gives 503 for every object that the CDN holds (kept for a year).

**Cause.** The cache wanted each object's reply to bear the newest serial of the orders. A rotation raises that, and a CDN keeps the old header.

**Fix.** With no orders, no serial is wanted. A GET whose reply has an old one is made again with the serial in its query, which the CDN hasn't seen before.

**Test.** `TestACDNsOldRepliesDoNotStopIt`.

**Cost.** Two requests for each miss that the CDN holds from before.
