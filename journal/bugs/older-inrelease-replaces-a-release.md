# An older InRelease replaces a Release

State: open

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** A suite had only `Release`. An older snapshot with only `InRelease` was published over it, and apt silently kept its index.

**Cause.** The guard compares each path with itself, and apt compares dates across the two names.

**Fix.** None, as it was found too late. To try: compare a new one with its sibling.

**Test.** `TestKnownAnOlderInReleaseReplacesNoRelease`, expected to fail.

**Cost.** None.
