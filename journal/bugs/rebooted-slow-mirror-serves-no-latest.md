# A mirror that reboots while behind gives no `/latest`

State: fixed for a mirror with a key

**Found by** a model that tested the faults that the journal and manual record, on 0.6.0.

**How it showed.** It gave 503 until it had caught up, though it held the very version that it had last offered.

**Cause.** A reboot can't be told from a restore, so it waited for the origin's newest version.

**Fix.** [A pledge](../rebooted-mirrors.md#pledges), which the leader holds while the mirror is far behind. It remains for a mirror with no key, of which nothing outside its disk knows, and when the lead moves while the mirror is down.

**Test.** The four of `internal/mirror/pledge_test.go`. `TestKnownAKeylessMirrorThatRebootsWhileBehindGivesItsVersion` and `TestKnownAMirrorThatRebootsWhileBehindGivesItsVersionUnderANewLeader` show the rest.

**Cost.** One call a minute from each slow mirror, and one before its switch. If the origin is down then, the switch waits 3 s, and `/latest` stays behind until it is back.
