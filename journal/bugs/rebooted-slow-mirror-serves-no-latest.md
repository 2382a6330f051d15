# A mirror that reboots while behind gives no `/latest`

State: fixed

**Found by** a model that tested the faults that the journal and manual record, on 0.6.0.

**How it showed.** It gave 503 until it had caught up, though it held the very version that it had last offered.

**Cause.** A reboot can't be told from a restore, so it waited for the origin's newest version.

**Fix.** 0.7.0 had [pledges](../rebooted-mirrors.md#pledges), which left out mirrors with no key, those that were current when they stopped, and any change of leader. [Witnesses](../rebooted-mirrors.md#witnesses) replaced them.

**Test.** `internal/mirror/witnesses_test.go`.

**Cost.** A small request to each of about seven servers at each switch, and every 30 s.
