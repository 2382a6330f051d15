# A takedown cut no download until earlier erasures had ended

State: partly fixed

**Found by** a model's independent review of the new send path.

**Cause** Downloads were cut at the start of an order's erasure, and erasures run one at a time. One may take hours on a large store, so downloads of a second file were completed meanwhile.

**Fix** The board tells the server when it adopts the order, and again after the erasure.

**Test** `TestATakedownCutsDownloadsBeforeItsErasureBegins`, seen to fail without the fix.

**The rest, in 0.7.0** A response whose end was in the kernel's buffers couldn't be cut once its connection had closed, or moved on to the next request as apt's do. A connection now remembers its last 32 responses,
and after its FIN stays in the table until its bytes have arrived. `TestATakedownCutsAResponseThatOnlyTheKernelStillHas` was seen to fail without that. It costs a descriptor for a round trip more, and a full table still closes such a connection.

A download from an export is not cut. Truncating the file would do that, but `cp` would then save a short file and exit 0, which is a wrong answer. `TestKnownATakedownCutsADownloadFromAnExport` shows it.

**For the changelog** Nothing: it was never released.

**A second reading,** by a model that wrote none of this: it holds for the export. It doesn't for mapped pages, which are in the kernel's cache and not yet the reader's, and the mount never tells the kernel to drop any. [That is fixed](mapped-pages-outlast-a-takedown.md).
