# Export drops published lost and found

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** `export --prefix debian` exits 0 and silently leaves out a published `debian/lost+found/`.

**Cause** internal/read/export/export.go, Open, uses pathlist.NewRules, which begins with the publisher's built-in "/lost+found/".

**Fix** By a model. Only the command line's patterns exclude. An older export compares everything once.

**Test** `TestAPublishedLostAndFoundIsExported`, which fails on 0.6.0.
