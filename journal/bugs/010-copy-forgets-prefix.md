# 10. A working copy forgets its prefix

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Trees were published over the root: after one use at the root, an empty first publish, two links that met on one snapshot, or an interrupted
checkout of a wiped copy.

**Cause** The prefix was worked out from whichever records the directory had, with a preference for the root.

**Fix** A name keeps its prefixes, and where it led under each. A label with no record counts too. The root is a prefix like any other.
A new tree that has the files of a vanished working copy is asked for its prefix. See [records](../records.md).

**Test** `links.txt` and `TestAWipedCopyKeepsItsPrefixThroughAnInterruptedCheckout`. Both were seen to fail without the fix, the script at an earlier step. The cases
prefix-falls-back-to-root, promote-snapshot-between-links and wiped-copy-forgets-prefix pass.

**Cost** A new field in `links/`, which 0.4.0 ignores.

**For the changelog** A tree that has been used at the root and under another prefix now needs `--prefix` (`.` for the root). If two symlinks ever led to one
snapshot, give each its `--prefix` once, and look for stray files in the root.
