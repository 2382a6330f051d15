# Two mirrors on one key blank the slower

State: partly fixed (if the slower one starts while it is behind)

**Found by** a model's independent test in this round.

**How it showed** Whenever it was behind, its `/latest` gave 503 and said that its disk had gone back.

**Cause** Every check-in raised its floor to the highest version reported under the key's name.

**Fix** A disk goes back only while the mirror is stopped, so only a run's first advice raises the floor. A later rise is reported as a shared key.

**What remains** If the slower one starts while it is behind, it gives 503 until it has reached the other's version of that moment: it can't tell that from a
restore. `TestKnownAMirrorThatSharesItsKeyServesThoughItStartsBehind` shows it.

An identity for each folder would tell the two apart, but would be wrong for a standby that takes over the same address with the same key: there the other's version is the right floor.
A 503 is the safe error, and a key of its own ends it.

**Test** `TestAMirrorThatSharesItsKeyServesWhileBehindAndSaysSo`, seen to fail without the fix. The find's script passes.

**Cost** None.

**For the changelog** Two mirrors with one key now say so, and the slower goes on serving.

**An attempt that was undone.** 12fa82a7 kept the floor for each advertised URL. A model then showed that a mirror which changes its URL, and is restored from before that, offers its old version. That is worse than a 503.
