# A respin and then any revision is refused

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** A respin kept the old `primary.xml`, and the folder was staged once more. The landing exited 3 for the old list.

**Cause.** [A fix](restaged-primary-is-not-checked.md) ranked two lists alike if one revision only kept both.

**Fix.** Of those, the last to have changed counts.

**Cost.** None. The origin doesn't read `repomd.xml`, so one that goes back to a retained list isn't noticed (`TestKnownARetainedListThatIsCurrentAgainIsChecked`).

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestARetainedListCountsOnlyWhileItIsCurrent`.
