# A staged index landed without its staged package

State: fixed

**Found by** a model that tested the recent fixes. Another model fixed it.

**How it showed.** Revision 1 had a package, and revision 2 its index. The first was dropped with `--revoked`, or landed and was reverted. The second then landed with exit 0.

**Cause.** The landing looked for what had gone from the head since the staging, and that head never had the package.

**Fix.** A revision that changes a list records the packages that earlier revisions had staged. Once any revision has landed or been dropped, the landing looks for those too. Keeping the preview's hash would be cheaper, but nothing retains that tree.

By reading, three cases are still missed: a package that was staged after its index, one that was staged as a symlink, and an index that only repeats a dropped revision's.

**Test.** The script `named_staged_package`.

**Cost.** Staging a list takes work and room for each package that is already staged, and a landing after a drop or a partial landing holds their paths in memory. That was not timed.
