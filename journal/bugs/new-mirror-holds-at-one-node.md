# A mirror's hold goes to one origin node

State: fixed

**Found by** a model reading the code, after the same fault in sessions.

**How it showed** It was not seen in a run. A follower that is cut off answers, but can't pass the hold on, so the target could expire under a long transfer.

**Cause** `holdAtOrigin` stopped at the first node that answered.

**Fix** It names the version to every node.

**Test** `TestAMirrorHoldsItsTargetAtEveryOriginNode`, seen to fail without the fix.

**Cost** A request to each node in place of one, every half hour of a transfer and after each failure.

**For the changelog** A slow mirror's target no longer expires because one origin node is cut off.
