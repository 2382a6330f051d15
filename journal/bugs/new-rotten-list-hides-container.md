# Rot on the leader makes a mirror of 0.4.0 erase part of another file

State: closed (it needs a mirror on 0.4.0)

**Found by** a model's reading of the search for a takedown's file.

**How it showed** The leader's copy of a large file's chunk list had rotted. A small file that was its first chunk was taken down. A mirror of 0.4.0 then gave 503 for the large one.

**Cause** The search passed over a node that it couldn't read, so it found no container, and the order named the shared chunk. Later servers keep what another file needs. 0.4.0 doesn't.

**Fix** The search waits up to 5 s in all for such nodes to be fetched from the other origin nodes. If one stays damaged, no earlier order is replaced.

**What remains** A first order still goes ahead then, and names its objects. Otherwise rot that nobody can repair would stop the erasure of every file. It takes a contained file, a mirror
on 0.4.0, and a manifest above the container that every reachable origin node has lost. Since 0.6.0 [every order names its objects](062-erasure-never-finishes.md), and the search looks for no container.

**Test** `TestARottenListOnTheLeaderHidesNoContainer` and `TestARepeatedOrderErasesNothingWhileRotHidesAContainer`, seen to fail without the fix. On the real programs the mirror lost the file before the fix, and gives it after.

**Cost** On an origin with such lasting damage a takedown takes 5 s longer, and 10 s more for each order that erased nothing. Those stay as they are until the damaged versions expire.

**For the changelog** Damage on the leader's disk no longer makes a takedown cost mirrors on 0.4.0 part of another file, if another origin node has a sound copy.
