# A returned stage omits a revert

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A mirror had skipped from version 1 to 4, and the recovery kept 2. The stage lacked version 3's revert, and landed with exit 0.

**Cause.** It was the difference from the mirror's version 1.

**Fix.** A return starts from the kept tree, with the changes of earlier returns. If nobody has that, it says so, and a mirror writes its tar. See [the design](../returns.md).

**Test.** `TestAMissedVersionReturnsWithTheRevertThatItsMirrorSkipped`, `TestAReturnThatMayLackADeletionSaysSoAndItsMirrorWritesATar`

**Cost.** None.
