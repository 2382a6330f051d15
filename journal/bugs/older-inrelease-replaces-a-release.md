# An older InRelease replaces a Release

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** A suite had only `Release`. An older snapshot with only `InRelease` was published over it, and apt silently kept its index.

**Cause.** The guard compares each path with itself, and apt compares dates across the two names.

**Fix.** None, as it was found too late. To try: compare a new one with its sibling.

**Cost.** None.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestAnOlderInReleaseReplacesNoRelease`.
