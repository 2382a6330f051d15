# A retained list that is current again goes unchecked

State: fixed

**Found by** a model that tested [a fix](respin-then-any-revision-is-refused.md).

**How it showed.** A stage got the lists A, B and A again, with B retained. A landed, though it named a deleted rpm.

**Cause.** Since 29f2e9f4 only one `primary.xml` counts. That is the last to have changed, not the one that `repomd.xml` names.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestARetainedListCountsOnlyWhileItIsCurrent`.
