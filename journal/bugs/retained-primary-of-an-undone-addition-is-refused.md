# The retained list of an undone addition stops a landing

State: fixed

**Found by** a model that tested the latest fixes, one of which (cb55876d) caused it.

**How it showed.** With `createrepo_c --retain-old-md 1`, an rpm was staged and then moved to another repository. The landing exited 3 for the retained list.

**Cause.** The only staged `primary.xml` counts as current, though `repomd.xml` doesn't name it.

**Fix.** None was tried. `--allow-missing` lands the stage whole.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestARetainedListCountsOnlyWhileItIsCurrent`.
