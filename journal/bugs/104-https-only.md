# 104. `--https-only` uses a plain mirror

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** `pin --https-only --mirror http://...` asked that mirror, and a redirect could lead from HTTPS to HTTP.

**Cause** Only the signed list was filtered, and the rule on redirects didn't look at the scheme.

**Fix** Named mirrors are filtered too, and it is a usage error if none is left. No client or mirror follows a redirect from HTTPS to HTTP.

**Test** `TestHTTPSOnlyPassesOverANamedPlainMirror`, `TestARedirectFromHTTPSToHTTPIsRefused`. Seen to fail without the fix.

**Cost** None.

**For the changelog** A redirect from HTTPS to HTTP is no longer followed.
