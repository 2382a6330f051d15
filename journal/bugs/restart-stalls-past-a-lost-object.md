# A node that did without an object can't restart beside a dead node

State: fixed

**Found by** a model that tested [joining past a lost object](lost-object-keeps-new-nodes-out.md).

**How it showed.** A node had joined without an object that had rotted everywhere. Another died, and the first was restarted at once. Nothing was published, even after a vouch.

**Cause.** Every start wanted a majority of the other voters to say again that they lack the object. Of three nodes, that is both.

**Fix.** A check that passes saves what it went without. A later start waits for no peer if it lacks only that. Damage that no start has met yet still waits for them, since the dead node may have the last copy.

**Test.** `TestANodeThatDidWithoutAnObjectRestartsBesideADeadNode`, seen to fail without the fix.

**Cost.** One key in the store's metadata.

## In 0.9.0

A node that finds rot while it runs goes on counting, and so does one that starts with rot that it hasn't found. Only one that had found it and then restarted waited for the dead node.
Waiting saved nothing: the dead node's copy is as safe either way, and is fetched when it returns.

So for bytes that have rotted in place, it is now enough that the peers who lack them too make a majority with the node. The old rule stays if any tree is incomplete, as after a lost pack or on an old store,
since such a disk may have forgotten what it acknowledged. We had planned to let a vouch give the object up. That would have needed a command for a case which is safe without one.

`TestANodeWithNewDamageRestartsBesideADeadNode` was the expected failure. It now also checks that the file gives 503 meanwhile, and comes back with the dead node.
