# 98. A key held to a prefix is denied its own changes

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** It couldn't revert its first publish with `--run`, or sync beside someone else's excluded folder.

**Cause** The revert removed the folder above the prefix, and the sync named entries outside it.

**Fix** A revert leaves such folders in place. The origin lets a sync name any entry that is as the base has it.

**Test** `undone.txt`, which was seen to fail without the fix at an earlier step. The case held-key-denied-own-changes passes.

**Cost** None.

**For the changelog** A key that is held to a prefix can revert its own publishes with `--run` or `--to`, and sync around excluded folders.
