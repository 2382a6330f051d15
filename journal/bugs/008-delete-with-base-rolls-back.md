# 8. `TREE --delete X --base N` rolls back other people's changes

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Following an error's advice put a stale working copy's every file over the head.

**Cause** `--base` publishes the whole tree, which neither the error nor the manual said.

**Fix** Both now advise leaving the tree out. With `--delete`, a working copy whose record shows that it is behind is refused.

**Test** `base_copy.txt`. The script was seen to fail without the fix, at its first faulty step. The case delete-with-base-rolls-back passes.

**Cost** None.

**For the changelog** `publish TREE --delete PATH --base N` on a working copy that is behind now exits 3. To delete a path, leave TREE out.
