# A takedown cut no download until earlier erasures had ended

State: fixed

**Found by** a model's independent review of the new send path.

**Cause** Downloads were cut at the start of an order's erasure, and erasures run one at a time. One may take hours on a large store, so downloads of a second file were completed meanwhile.

**Fix** The board tells the server when it adopts the order, and again after the erasure.

**Test** `TestATakedownCutsDownloadsBeforeItsErasureBegins`, seen to fail without the fix.

**What is left** A response whose end is in the kernel's buffers can't be cut once its connection has closed or moved on to the next request.

**For the changelog** Nothing: it was never released.
