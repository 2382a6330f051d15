# A mount with everything cached hears of no order

State: fixed

**Found by** a model's independent test of the fixes for 0.4.0.

**How it showed** A mount with `--version` gave a cached file 46 s after its takedown.

**Cause** A client learns of orders from replies, and this one needed none.

**Fix** Opening a file asks a server, at most every 5 s.

**Test** `TestAMountWithEverythingCachedStillHearsOfAnOrder`. Seen to fail without the fix.

**Cost** With every server silent, one open in 5 s waits a second or more.

**For the changelog** Covered by bug 61's line.
