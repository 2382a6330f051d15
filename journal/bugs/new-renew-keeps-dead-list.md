# `pin --renew` keeps a list whose servers are all down

State: fixed

**Found by** a model's independent test of the fixes for 0.4.0.

**How it showed** Exit 0 for a version under 24 h old, though another mirror had it.

**Cause** A young version ended the check before other servers were sought.

**Fix** The stamp counts only after that search has failed too.

**Test** `TestRenewalReplacesDeadServersOfAYoungVersion`. Seen to fail without the fix.

**Cost** Offline, a renewal takes its whole `--timeout`.

**For the changelog** Covered by bug 90's line.
