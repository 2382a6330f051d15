# An offline site never got a lifted file

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** After a lift and a republish under a temporary name, the origin gives the file, but an offline site and any new mirror offer the head while giving 451 "not published again" for it, for good.

**Cause.** An entry from before an order kept nothing, and nobody fetched anything for it. It could be read again only where, and while, a later entry held the same bytes.

**Fix.** [The origin marks the order as restored](../restored-orders.md).

**Test.** `TestALiftedFileThatIsPublishedAnewStaysAtItsOldPath`.

**Cost.** Every store counts its references again, once for each such file.
