# An install after a recovery leaves apt on the lost index

State: fixed

**Found by** a model's independent test of `slipway setup`, with the real apt.

**How it showed** After `recover --up-to`, a user tried an install, and then ran the update that it advised. That exited 0, but apt kept the given-up version's index, and its package gave 404 until a later `Release` was published.

**Cause** An update [drops a lost `Release`](044-times-go-back.md) when it moves the pin past a recovery. The install had already moved it.

**Fix** An install reads from the new version, but leaves that move to the update. Dropping the `Release` in the install would leave the source unauthenticated until then.

**Test** `TestAptLeavesTheReleaseOfAVersionThatARecoveryGaveUp/after_a_download`, seen to fail without the fix.

**For the changelog** Nothing: `setup` was never released.
