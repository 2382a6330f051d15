# A `rotate` that once failed switches off `recover`'s check of the state folder

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** `recover` from a backup exited 0, though the state folder had seen a later version, which an unnamed mirror had.

**Cause** Only the servers and the log could show that the unconfirmed list was never in force. With that list in the chain, the state folder's root didn't verify, and that was taken for having seen nothing.

**Fix** The state folder's root and the roots in the node's own store count as evidence too. They do so also against an earlier recovery that no server has followed.

**Test** `TestARotationThatFailedHidesNoVersionOfTheStateFolder`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release had that check.
