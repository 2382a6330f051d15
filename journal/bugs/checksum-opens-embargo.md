# A checksum opens an embargo

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed** Publishing a file with the bytes of a stage's node disclosed that node's children.

**Cause** One bit said both that an object was public and that all beneath it was.

**Fix** The index has a second bit, `PrivateBeneath`. Disclosure descends only through references to nodes, and sealing hides no bytes.

**Test** `TestAFileWithANodesBytesDisclosesAndHidesNothing`, and the case on the real programs.

**Cost** 0.6.0 misreads an index entry with the new bit. Marks that 0.6.0 got wrong stay until `store/index` is deleted.
