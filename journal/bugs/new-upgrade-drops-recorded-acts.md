# Acts from while some nodes ran 0.3.0 vanish from the record

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** Grants, revocations and rotations that `log --all` had listed were gone once a node that was upgraded later led.

**Cause** 0.3.0 keeps no acts, so each node has only those since its own upgrade. The first archive took the leader's, and deleted everyone's.

**Fix** Before it notes that all members are upgraded, the leader passes every member's acts through the log (`origin/earlyacts.go`). Earlier releases pass over
that entry.

**Test** `TestANodeThatWasUpgradedLaterTakesTheActsThatItMissed`. Seen to fail with the fix taken out. The leader's part is shown only by the tester's script,
which passes.

**Cost** A new call between nodes. A member on 0.4.0 gives no acts.

**For the changelog** An upgrade from 0.3.0 keeps the acts that were made while it was under way. Those that 0.4.0 dropped are gone.
