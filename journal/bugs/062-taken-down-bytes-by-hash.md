# 62. Servers give taken-down bytes by hash

State: partly fixed (the chunks of a large file that is uploaded again, until they are erased)

**Found by** a model's independent test of 0.4.0.

**How it showed** `/objects/SHA256` gave the file after a publish had uploaded it again, and when it was also another file's chunk. Two cases were of
bytes that were never erased.

**Cause** The routes by hash looked at the orders only when the store lacked the object, or not at all.

**Fix** `GET /objects/HEX` refuses whatever an order in force names. The batch routes, `/parts` and `/lookup` treat it as absent, unless another file
counts it: that file's readers and mirrors need it. Origin nodes still give each other everything, or a log entry could wait for ever. The erasure is
[bug 2](002-takedown-erases-needed-objects.md)'s.

**What remains** The chunks of a large file that is uploaded again can be had by their own hashes until they are erased: within 5 s of a whole upload, or when
the lease of a broken one ends. An order doesn't list them, and a mended file may rightly publish them at any time. Refusing every object
that no sealed node counts was tried, on origin nodes only, since relays must pass such objects on. The expected failure then passes. But two tests that fetch an uploaded object by hash fail
(`TestAnUploadReachesTheFollowersAndOutlivesItsLeader` and `TestPowerCutAtEveryWriteOfPublishAndExpiry`), and by the code every read by hash could fail during a recount. It was taken out. Saving each file's chunk IDs would put megabytes in the catalog for good, and was not built. `TestKnownNoChunkOfATakenDownFileIsGivenOnceItIsUploadedAgain` shows it.

**Test** `internal/serve/takedowns_test.go`. Seen to fail without the fix. The four cases pass.

**Cost** None.

**For the changelog** Servers could give a taken-down file by its hash.
