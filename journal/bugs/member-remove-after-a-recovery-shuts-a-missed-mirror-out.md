# `member remove` after a recovery shut a missed mirror out

State: fixed

**Found by** a model that tested the newest fixes to recovery.

**How it showed.** The mirror's key stayed unknown, its version didn't come back, and an immutable path took other bytes.

**Cause.** `member remove` now rotates, and any rotation ended the week in which late checkpoints count.

**Fix.** That rotation keeps the week for the keys that recoveries retired. The removed member's own key is never heeded.

**Test.** `TestARemovalsRotationEndsOnlyTheRemovedMembersKey`

**Cost.** One field in the rotation, and one in the state.
