# Cache never expires after mirror leaves

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** Once the mirror that first gave a cache a version has died, the cache never gives 410 for it: the cached index gives 200 and its packages 503, indefinitely.

**Cause** internal/read/session/hold.go, renewHold, ignores the origin's 410 while the session's first holder is down. A cache keeps each version's first session for good (internal/read/cache/versions.go, add), so every version that it first got from that mirror is affected.

**Fix** By a model. The origin's word stands once the session's mirror has been down for a further retention.

**Test** `TestAVersionExpiresThoughTheMirrorThatGaveItHasLeft`, which fails on 0.6.0.
