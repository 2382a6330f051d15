# After a recovery, apt with a plain URL kept a lost index

State: fixed, but apt then fails until a `Release` is signed again

**Found by** the project's own journal, and reproduced by a model.

**How it showed.** Each update exited 0, and each install got 404.

**Cause.** apt ignores a `Release` with an earlier `Date`. [The journal had argued](044-recover-leaves-stock-index.md) that a server can only give that or the lost one. It can also refuse.

**Fix.** An unpinned `Release` gives 409 if `If-Modified-Since` lies between the file's own time and the recovery's, as only a lost version's does. Refusing every client until the next publish was weighed, but most hold no lost index.

**Test.** The end of `TestNoFileIsOlderThanTheRecoveryBeforeIt`, in package `serve`.

**Cost.** Those machines fail to update until a `Release` is published, or their lists are deleted. A proxy that drops the header hides them.

`TestKnownAptThatHoldsALostReleaseCanUpdate` shows what remains.
