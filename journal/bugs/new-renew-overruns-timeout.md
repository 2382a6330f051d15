# `pin --renew` overruns its timeout

State: fixed

**Found by** a model's independent test of the fixes for 0.4.0.

**How it showed** 10 s for `--timeout 3s`, with the servers silent.

**Cause** The fix for bug 90 asks servers, and each request had its own 8 s.

**Fix** The two searches share the timeout.

**Test** `TestRenewalKeepsToItsTimeoutWhenServersAreSilent`. Seen to fail without the fix.

**Cost** None.

**For the changelog** None: 0.4.0 didn't have it.
