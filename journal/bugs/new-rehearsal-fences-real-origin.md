# The manual's rehearsal of `recover` can stop the real origin for good

State: fixed

**Found by** a model's independent test of this round's fixes.

**How it showed** After a rehearsal on copies, off the network, one read from the copy put its key list in the user's state folder. That user's next publish fenced every real node.

**Cause** The rehearsal was a real recovery, signed by the real root key.

**Fix** `recover --dry-run` does all but sign, and is now the only rehearsal in the manual. See [the options](../recovery.md#rehearsals).

A `recover` without the flag still fences the origin, wherever it ran. The old nodes get the same signed list after a real recovery that couldn't reach them, and must then stop.

**Test** `TestARehearsalLeavesTheRealOriginAlone`, seen to fail with the fix taken out. The tester's script follows the old manual, and so still shows the fence. It passes with
`--dry-run` added and its read from the copy allowed to fail.

**Cost** The steps after `recover` can't be rehearsed on the real repository.

**For the changelog** Rehearse with `recover --dry-run`. If you have tried `recover` on copies and read from the result, delete the state folder that the read used.
