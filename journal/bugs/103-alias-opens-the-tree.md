# 103. `--unpinned /debian=repo` also opens the rest of the tree

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** `/debian/../other` gave a file outside `repo`.

**Cause** The rest of the URL was joined to the folder, and resolved in the whole tree.

**Fix** Dot segments are removed as in a URL first, and one that climbs out gives 404. Published symlinks still lead anywhere in the tree.

**Test** `TestAnAliasOpensOnlyItsFolder`. Seen to fail without the fix.

**Cost** None.

**For the changelog** `..` can't lead out of an unpinned URL's folder.
