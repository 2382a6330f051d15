# A node that did without an object can't restart beside a dead node

State: partly fixed (not for damage that no start has met)

**Found by** a model that tested [joining past a lost object](lost-object-keeps-new-nodes-out.md).

**How it showed.** A node had joined without an object that had rotted everywhere. Another died, and the first was restarted at once. Nothing was published, even after a vouch.

**Cause.** Every start wanted a majority of the other voters to say again that they lack the object. Of three nodes, that is both.

**Fix.** A check that passes saves what it went without. A later start waits for no peer if it lacks only that. Damage that no start has met yet still waits for them, since the dead node may have the last copy.

**Test.** `TestANodeThatDidWithoutAnObjectRestartsBesideADeadNode`, seen to fail without the fix. `TestKnownANodeWithNewDamageRestartsBesideADeadNode` shows the rest.

**Cost.** One key in the store's metadata.
