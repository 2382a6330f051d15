# The node of an abandoned recovery is never stopped

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** After `recover --abandon-list`, the first recovery's machine booted. Both origins signed a version 1000000001, and the abandoned one acknowledged a publish.

**Cause** The second recovery took the same range as the first, and a node stops only for a later one.

**Fix** The new key list has a later range and a higher number than any that `root.key.lists` or an old node shows, abandoned or not. The number matters because a node asks only for the lists after its own.

**Test** `TestTheNodeOfAnAbandonedRecoveryIsLeftBehindByTheNext`, seen to fail without the fix. The tester's script passes. Two earlier tests now expect version 2000000001 after an abandoned recovery.

**Cost** A range of numbers is skipped. `rotate --abandon-list` opens no range, so after it the abandoned node's folder must be emptied.

**For the changelog** None beyond that of `--abandon-list`.
