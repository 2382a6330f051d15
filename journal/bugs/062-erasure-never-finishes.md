# 62. Some taken-down bytes are never erased

State: fixed for orders of this release

**Found by** a model's independent test of 0.4.0, and the project's own journal.

**How it showed** A file that another contained stayed after both were taken down. A mirror that was repairing itself erased nothing until it had finished. [The
routes by hash](062-taken-down-bytes-by-hash.md) are the other half.

**Cause** An order for a contained file named no object, so the file's own entries went on counting it. Erasure refused to run while any tree was uncounted.

**Fix** Stores withdraw entries by the file's hash, so its bytes go when the container does. With incomplete trees, erasure walks their unsealed part and spares
what it finds there.

**Test** `TestAContainedFileIsErasedWithItsContainer` and `TestErasureDoesNotWaitForLostObjects`, seen to fail without the fix. Both cases pass.

**Cost** A shared chunk beneath a lost node may be erased, and is fetched again. Once the container has gone, a server on 0.4.0 that lacks the contained file
stops at the versions that list it. If a contained file has a chunk list of its own and its container merely expires, its chunks are freed as that file's,
without hurry.

**What failed, and wrong guesses** Applying this to 0.4.0's orders as well was rejected. One of them may have been lifted, with the file in use, and the upgrade
would then erase it.

**For the changelog** A taken-down file that another file contained is now erased when that one goes. Orders that 0.4.0 reported as "not erased" stay as they
are: lift them and give them again.
