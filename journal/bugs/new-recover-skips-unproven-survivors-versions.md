# `recover` drops the versions of a survivor that has lost its log

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** A running survivor had a damaged log and a whole store. `recover` on a node that was behind exited 0 with the right head, but the versions before it gave 410.

**Cause** An unproven node gives readers no roots, and `recover` took them to be in its log.

**Fix** `recover` asks such a node for the roots in its store, by a call that only members may make. If the node runs 0.4.0, and no log or server has one of its versions, `recover` refuses, and says to recover there.

**Test** `TestARecoveryTakesTheVersionsOfASurvivorThatHasLostItsLog`, seen to fail without the fix. The tester's script passes.

**Cost** One more call between origin nodes.

**For the changelog** `recover` keeps the versions of a survivor whose log is damaged or lost.
