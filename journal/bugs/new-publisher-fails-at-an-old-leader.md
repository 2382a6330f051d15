# A new publisher's request is called malformed by a leader on 0.6.0

State: fixed

**Found by** a model that tested the operator's tools, in changes made since 0.6.0.

**How it showed.** During an upgrade, every publish exited 2 with `unknown field "takes_rebuilt"`.

**Cause.** The publisher sent new fields to any leader.

**Fix.** It exits 6, which scripts retry, and says to finish the upgrade, as it did for 0.5.0. Leaving the fields out would have kept the old leader's losses.

**Test.** The test of an outdated leader in `internal/publish/sets_test.go`.

**Cost.** A publisher on 0.7.0 waits for the leader's upgrade.
