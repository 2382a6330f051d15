# The guard against an older `Release` missed far symlinks

State: fixed

**Found by** the project's own manual.

**How it showed.** A symlink named `Release` past a folder's first 500 entries, or the top 10,000, led to an older date with exit 0.

**Cause.** The search was [bounded for speed](new-older-date-scans-whole-tree.md).

**Fix.** It reads every folder. One with no such symlink is remembered for the request, so judging it again on a later head, while others wait, reads only what has changed.

**Test.** `TestASymlinkNamedReleaseIsFoundInAWideFolder`.

**Cost.** A publish in which the `Date:` of any file falls reads all of the tree's names again, which took 0.85 s for 600,000 when it was last measured.
