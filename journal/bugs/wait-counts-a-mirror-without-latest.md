# `status --wait` counts a mirror whose `/latest` fails or is older

State: fixed

**Found by** a model that read the code.

**How it showed.** A mirror that had rebooted while behind gave 503 for `/latest`, and `--wait` for the version on its disk exited 0. So it did for a mirror that had switched, while a pledge kept `/latest` on the version before.

**Cause.** A check-in's `withheld` followed what Slipway's own clients are offered, and not the stricter `/latest`.

**Fix.** It follows both. A mirror that has reported `withheld` checks in as soon as that ends, so a wait isn't kept for a round of check-ins. Two older tests then failed now and then: the first `/latest` after a reboot raced with the call that proves a pledge. It now waits for that call, for up to 600 ms after the start.

**Test.** `TestAWaitLeavesOutARebootedMirrorThatWithholdsLatest` in `internal/mirror`, which failed before the fix. A second test went with the pledges.

**Cost.** Such a mirror isn't fresh in the list either. While a pledge holds it back, it counts for no version, not even the pledged one.
