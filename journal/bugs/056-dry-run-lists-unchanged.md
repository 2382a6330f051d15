# 56. `--dry-run` lists paths that won't change

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** It listed the changes of an `--id` that had landed, and the removal of a folder above the key's prefix.

**Cause** The preview showed what was sent.

**Fix** A repeated id lists nothing, and a revert leaves such folders out.

**Test** `undone.txt`, which was seen to fail without the fix at an earlier step. The case dry-run-lists-unchanged passes.

**Cost** None.

**For the changelog** `--dry-run` no longer lists paths that the real run would leave alone.
