# 62. Servers give taken-down bytes by hash

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** `/objects/SHA256` gave the file after a publish had uploaded it again, and when it was also another file's chunk. Two cases were of
bytes that were never erased.

**Cause** The routes by hash looked at the orders only when the store lacked the object, or not at all.

**Fix** `GET /objects/HEX` refuses whatever an order in force names. The batch routes, `/parts` and `/lookup` treat it as absent, unless another file
counts it: that file's readers and mirrors need it. Origin nodes still give each other everything, or a log entry could wait for ever. The erasure is
[bug 2](002-takedown-erases-needed-objects.md)'s.

An order doesn't list a large file's chunks, and a publisher may upload them again. So while an order is in force, an origin node's public port treats every object that no tree needs as absent.
It gives them all while its counts can't tell, as during a recount or beside a lost node.

**Since 0.6.0** A publish that had built its tree before the order still kept the chunks, and they were given. The store now works out what would be freed if the file's entries counted nothing.
It withholds that from the moment of the order, and [reports `pending`](../refs.md#complied) until it has gone. No census was needed. `TestWhatAnOvertakenPublishKeepsIsWithheldAndPending` shows it.

**Test** `internal/serve/takedowns_test.go` and `TestNoChunkOfATakenDownFileIsGivenOnceItIsUploadedAgain`, seen to fail without their fixes. `TestNothingIsWithheldWhileAVersionLacksANode` guards the other side. The four cases pass.

**Cost** While an order is in force, one more lookup in the index for each object that an origin node gives by hash.

**What failed, and wrong guesses** Refusing such objects at all times broke two tests that fetch an upload by hash, and would have failed every read during a recount.
Saving each file's chunk IDs would put megabytes in the catalog for good, and was not built.

**For the changelog** Servers could give a taken-down file by its hash.
