# A patch that the origin was still making outlasted a takedown

State: partly fixed (the node can report that it has complied some seconds before the patch is erased)

**Found by** a model, while checking the fix for [a broken-off upload](new-broken-off-patch-survives-takedown.md).

**How it showed** A large file was taken down just after its publish. Most of a patch with its new bytes was in a pack 25 s after the origin had complied.

**Cause** The maker went on writing after the order, until the file's chunks had gone. What it left had no folder node, and any open lease kept it.

**Fix** If an order arrived or was being carried out during a job, the maker shreds what it wrote and didn't keep. The next round of erasure, within 5 s, rewrites
the packs. The report doesn't wait for that.

**Test** `TestAPatchThatAnOrderOvertookIsShredded`, seen to fail without the fix. On the real programs the bytes had gone 6 s after the report, in three runs of three.
`TestKnownNoPatchIsWrittenAfterTheOrderIsCarriedOut` shows what remains, and is expected to fail.

**Cost** One more rewrite of those packs.

**For the changelog** A takedown just after a publish could leave part of a patch with the file's bytes on an origin node's disk.
