# Redirector stays behind with near mirror

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** The redirector gives 404 for a newly published image for minutes, though 3 of 4 mirrors have it, when its nearest mirror is slow and the others are 80 ms away.

**Cause** internal/read/redirector/follow.go, follow, learns of versions only from Pin, which drops every server that is 50 ms slower than the first. Survey (internal/read/session/survey.go) sees the higher heads every 5 s, and discards them.

**Fix** By a model. It opens the highest version that its survey saw.

**Test** `TestAVersionThatOnlyFarServersHaveIsOffered`, which fails on 0.6.0.
