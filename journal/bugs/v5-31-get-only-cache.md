# A mirror behind a cache that takes only GET is listed, and can't be read

State: fixed

**Found by** a model's test of 0.5.0.

**How it showed** `cat` exited 6 on a 403, from a mirror that the origin called healthy.

**Cause** Clients ask for objects by POST. The origin's check read only as a stock client does.

**Fix** After a 403, 405, 413 or 501 for a POST, a client asks that server for `GET /objects/HEX` for two minutes. The scheduler then puts one object in each request, so its own window
runs them side by side. A tree of 1,000 files took 1,078 round trips without that, and under 150 with it. The origin's check also reads the top node by hash, whole and in two parts.

**Test** `TestAMirrorThatTakesOnlyGETIsRead` and `TestAMirrorPassesOnlyIfSlipwaysClientCanReadIt`, seen to fail without the fix.

**Cost** Three more small requests in each check. Through such a cache, a path takes a round trip for each level, and small objects come uncompressed.
