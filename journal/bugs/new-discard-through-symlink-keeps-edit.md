# `--discard` through a symlink keeps the edit

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** It exited 0, and the next publish sent the edit. So did a path that began with the tree's own name.

**Cause** A path that named nothing was passed over.

**Fix** Both are refused. A path that just isn't there still passes, since a resumed run has removed it.

**Test** `undone.txt`, which was seen to fail without the fix at an earlier step, and the random histories. The tester's script passes.

**Cost** None.

**For the changelog** `--discard` refuses a path through a symlink.
