# verify after a crash ends an embargo

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed** The node then gave staged files to anyone by hash.

**Cause** Objects were marked private only if the opener asked, and `verify` didn't.

**Fix** Every store marks every new object private.

**Test** `TestACheckOfTheFolderEndsNoEmbargo`, and the case on the real programs.

**Cost** Marks that 0.6.0 lost return only when `store/index` is deleted.
