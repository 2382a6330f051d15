# 62. Some taken-down bytes are never erased

State: fixed

**Found by** a model's independent test of 0.4.0, and the project's own journal.

**How it showed** A file that another contained stayed after both were taken down. A mirror that was repairing itself erased nothing until it had finished. [The
routes by hash](062-taken-down-bytes-by-hash.md) are the other half.

**Cause** An order for a contained file named no object, so the file's own entries went on counting it. Erasure refused to run while any tree was uncounted.

**Fix** After each takedown the leader looks again at the orders in force that name no object. One whose file is no longer contained is lifted and given again,
with its objects, in one log entry. With incomplete trees, erasure walks their unsealed part and spares what it finds there.

Every node also looks at such orders four times a retention. The leader replaces one that has had no container for a whole retention: mirrors keep a version for
longer than the origin, and one on 0.4.0 would erase the file from its container.

**Test** `TestAnOrderForAContainedFileIsReplacedOnceItsContainerIsTakenDown`, `TestAContainedFileIsErasedOnceItsContainerHasGone` and
`TestErasureDoesNotWaitForLostObjects`, and `TestAContainedFileIsErasedWhenItsContainerExpires`, seen to fail without the fix. Both cases pass.

**Cost** That entry has a third log format, which 0.4.0 refuses, so it is proposed only when every member answers on this release. The order gets a new ID, in an origin node's name if no admin asked. Each look reads all manifests twice for each such order. A
shared chunk beneath a lost node may be erased, and is fetched again.

**What failed, and wrong guesses** The first fix had stores erase such a file by themselves. That [stranded mirrors on
0.4.0](new-contained-takedown-strands-old-mirror.md), and [missed 0.4.0's orders](new-old-contained-order-never-erased.md).

**For the changelog** A taken-down file that another file contained is now erased when that one is taken down too. So is one whose container has expired, a retention later, once every origin node is upgraded. No origin node can go back to 0.4.0 after that.
