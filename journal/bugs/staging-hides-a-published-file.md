# Staging hides a published file

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed** A published file with the bytes of a later stage's node gave 404.

**Cause** One bit said both that an object was public and that all beneath it was.

**Fix** The index has a second bit, `PrivateBeneath`. Disclosure descends only through references to nodes, and sealing hides no bytes.

**Test** `TestAFileWithANodesBytesDisclosesAndHidesNothing`, and the case on the real programs.

**Cost** 0.6.0 misreads an index entry with the new bit. Marks that 0.6.0 got wrong stay until `store/index` is deleted.
