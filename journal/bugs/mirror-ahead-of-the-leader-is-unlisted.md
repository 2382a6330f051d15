# A mirror that has a version before the leader's store is unlisted

State: fixed

**Found by** a model that ran 0.8.0 with 200 mirrors on real machines, once, under a starved leader.

**How it showed.** A current mirror was unlisted for 14 s, with "it offers version 412, which the origin no longer holds". That version was seconds old.

**Cause.** The leader announces a version before its own store has committed it, and followers may have it sooner. The check from outside took any version that the store lacked for expired. That this was that mirror's case is inferred from the code.

**Fix.** The check waits up to 10 s for the store to reach the mirror's version. Leaving such a check undecided was weighed, but a mirror on a history that the leader has lost would then stay listed.

**Test.** `TestAVersionThatTheStoreHasYetToGetIsNotTakenForExpired`, seen to fail without the wait. It gives the checker a wait of its own, so the node's, on its board, has no test.

**Cost.** The check of a mirror whose version never comes takes 10 s more.
