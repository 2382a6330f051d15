# `grant resume` succeeds on a node that can't resume

State: fixed

**Found by** a model, as a lead from its independent test of this round's fixes.

**How it showed** With the recovered node started on 0.4.0, `grant resume --all` exited 0 and resumed no key.

**Cause** A missing call was taken for an empty list.

**Fix** It exits 2, and says to start the release that ran `recover`.

**Test** `TestResumeFailsOnAReleaseThatCannotListSuspendedKeys`, seen to fail with the fix taken out.

**Cost** None. A node on 0.4.0 drops the list of suspended keys at its next snapshot, and they must then be granted anew.

**For the changelog** Start a recovered node with the release that recovered it.
