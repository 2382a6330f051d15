# 62. Some taken-down bytes are never erased

State: fixed

**Found by** a model's independent test of 0.4.0, and the project's own journal.

**How it showed** A file that another contained stayed after both were taken down. A mirror that was repairing itself erased nothing until it had finished. [The
routes by hash](062-taken-down-bytes-by-hash.md) are the other half.

**Cause** An order for a contained file named no object, so the file's own entries went on counting it. Erasure refused to run while any tree was uncounted.

**Fix** After each takedown the leader looks again at the orders in force that name no object. One whose file is no longer contained is lifted and given again,
with its objects, in one log entry. With incomplete trees, erasure walks their unsealed part and spares what it finds there.

If the file and its container are both deleted, each server erases the file as it frees it, when their last version expires. No mirror of any release needs it by then.

**Since 0.6.0** With that fix, the bytes stayed until the next `takedown` if only the container was deleted. Now every order names its objects, and each server's counts keep the file for as long as its container.
The leader replaces stored orders that name none. `TestAContainedFileIsErasedWhenItsContainerExpires` and `TestAStoredOrderThatErasesNothingIsReplaced` show it, and replace the two tests of replacement named below.
Mirrors on 0.4.0 are no longer catered for.

No fix is safe while mirrors may run 0.4.0. The file and the container's chunk are one object, and that release knows two kinds of order. One that names the object makes a mirror erase it from a container that it still serves.
One that doesn't leaves the mirror needing it for every version that lists the file, so the origin must keep it. Both were built, as below.

**Test** `TestAnOrderForAContainedFileIsReplacedOnceItsContainerIsTakenDown`, `TestAContainedFileIsErasedOnceItsContainerHasGone`,
`TestErasureDoesNotWaitForLostObjects`, `TestAContainedFileIsErasedOnceNoVersionHasItOrItsContainer` and `TestAnOrderWhoseContainerExpiredIsReplacedOnlyByATakedown`, seen to fail without the fix. Both cases pass.

**Cost** That entry has a third log format, which 0.4.0 refuses, so it is proposed only when every member answers on this release. The order gets a new ID. Each takedown reads all manifests twice for each such order. A
shared chunk beneath a lost node may be erased, and is fetched again.

**What failed, and wrong guesses** The first fix had stores erase such a file by themselves. That [stranded mirrors on
0.4.0](new-contained-takedown-strands-old-mirror.md), and [missed 0.4.0's orders](new-old-contained-order-never-erased.md). The leader then replaced the order by itself, a retention after the container
had expired. That [broke mirrors on 0.4.0 that were further behind](new-replaced-order-breaks-old-mirror.md), and was undone.

**For the changelog** A taken-down file that another file contained is now erased when that one is taken down too. So is one whose container has expired, at the next `takedown`, once every origin node is upgraded. No origin node can go back to 0.4.0 after that.
