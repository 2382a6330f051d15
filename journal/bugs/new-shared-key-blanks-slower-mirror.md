# Two mirrors on one key blank the slower

State: partly fixed (if the slower one has no URL of its own, and starts while it is behind)

**Found by** a model's independent test in this round.

**How it showed** Whenever it was behind, its `/latest` gave 503 and said that its disk had gone back.

**Cause** Every check-in raised its floor to the highest version reported under the key's name.

**Fix** A disk goes back only while the mirror is stopped, so only a run's first advice raises the floor. A later rise is reported as a shared key.

Since 0.7.0 the leader also keeps that version for each advertised URL, and a run's first advice gives the URL's own. `TestAMirrorWithItsOwnURLServesThoughItStartsBehindAnotherWithItsKey` failed before.

**What remains** If the slower one has no URL of its own, or this leader first heard of that URL after the other had got ahead, and it starts while it is behind, it gives 503 until it has reached the other's version of that moment: it can't tell that from a
restore. `TestKnownAMirrorThatSharesItsKeyServesThoughItStartsBehind` shows it.

An identity for each folder would tell the two apart, but would be wrong for a standby that takes over the same address with the same key: there the other's version is the right floor.
A 503 is the safe error, and a key of its own ends it.

**Test** `TestAMirrorThatSharesItsKeyServesWhileBehindAndSaysSo`, seen to fail without the fix. The find's script passes.

**Cost** None.

**For the changelog** Two mirrors with one key now say so, and the slower goes on serving.
