# A listed deletion takes an excluded folder

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** `--base N --paths-from` deleted a folder that `/archive/` excludes, on a machine that lacked it.

**Cause** A name that was neither on disk nor recorded was judged as a file.

**Fix** It is judged as the head has it, and a folder is deleted around its excluded paths.

**Test** `undone.txt`, which was seen to fail without the fix at an earlier step. The tester's script passes.

**Cost** Lookups in the head for such paths.

**For the changelog** A listed path that the tree lacks no longer deletes excluded paths.
