# A slow clock and a dead spare blank `/latest` behind an old source

State: fixed

**Found by** a model that read the changes to mirrors' witnesses. No release has it: [the fix for a slow clock](slow-clock-vouches-for-a-restored-disk.md) caused it.

**How it showed.** A site whose clock was 15 s slow, with a dead spare and a source on 0.8.0, gave 503 for `/latest` without end after a plain reboot.

**Cause.** No heartbeat counted that was dated over 5 s ahead.

**Fix.** Heartbeats count if they come at least 10 s apart, however far ahead they are dated. Stale sources give theirs at the start. To pass, two would have to come up late, one after the other, beside a slow clock.

**Test.** `TestHeartbeatsEndTheDoubtOfAMirrorWhoseSpareSourceIsDown` in `internal/mirror` now has a slow clock.
