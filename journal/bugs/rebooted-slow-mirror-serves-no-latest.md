# A mirror that reboots while behind gives no `/latest`

State: open

**Found by** a model that tested the faults that the journal and manual record, on 0.6.0.

**How it showed.** It gave 503 until it had caught up, though it held the very version that it had last offered.

**Cause.** [A reboot can't be told from a restore](../rebooted-mirrors.md), so it waits for the origin's newest version.

**Fix.** None was built. Two were weighed. If the origin recorded each version before a mirror offers it, no mirror could switch during an outage. A pledge made at a clean stop misses power cuts, and is wrong after a run that never reached the origin.

**Test.** `TestKnownAMirrorThatRebootsWhileBehindGivesItsVersion` in `internal/mirror`.

**Cost.** None.
