# A follower that is cut off swallows a session's holds

State: fixed

**Found by** a model's independent test of 0.4.0, while the known bugs were being fixed.

**How it showed** A third of long sessions exited 5 in mid-file, after one follower had been cut off from the others.

**Cause** The follower answered 200 but couldn't pass the hold on, and a session always renewed at the same node.

**Fix** A session names its version to every origin node.

**Test** `TestAHoldGoesToEveryOriginNode`. Seen to fail without the fix. The tester's script passes.

**Cost** Three or five requests each half hour for a session on a superseded version, where there was one.

**For the changelog** A long session could expire while one origin node was cut off.
