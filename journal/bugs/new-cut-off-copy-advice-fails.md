# A version that `rotate` cut off can't be copied once its number is used again

State: fixed

**Found by** a model's independent test of [the fix that caused it](new-cut-off-version-served-under-reused-number.md). That fix stays, since a mirror served a thief's files without it.

**How it showed** `rotate` was run on a backup of version 2, and the origin published its own 3 to 6. `recover` said to copy `/v/5/` from the mirror that had the lost 3 to 5, and that gave 409.

**Cause** A mirror can't tell a lost version from a thief's, and must not give a second content under a number. No other path names that tree.

**Fix** None. The leader lists a problem from the mirror's first check-in until the number is reached, and the advice gives that limit. The bytes stay on the mirror until they expire.

**Test** `TestKnownAVersionThatARotationCutOffCanBeCopiedAfterItsNumberIsReused`, expected to fail. `TestARecoveryNamesACutOffVersionOfAnUnlistedMirror` checks the problem.

**What failed, and wrong guesses** To halt the origin would keep the numbers free. But then a thief could stop publishing with the very key that `rotate` had retired. A URL for a tree by its hash would do, and is a new feature.

**For the changelog** `status` names a mirror's version that `rotate` has cut off.

## In 0.6.0

`recover` fetches such a version by hash from its mirror, and saves its changes as a tar, also after the number has been used again. That lasts until the mirror lets it expire, and needs its root:
from the mirror, the origin's note of it, or a state folder. `TestAVersionThatARotationCutOffIsSavedAfterItsNumberIsReused` replaces the expected failure.
