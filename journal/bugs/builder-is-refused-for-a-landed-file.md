# A builder is refused for a file that has landed

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed** The build farm's builder command exits 3 for good if one of its files (an arch-all package, an orig tarball) has already landed, and advises --sync to delete everyone else's packages.

**Cause** The check for a moved working copy also ran for a folder that is only staged, which deletes nothing.

**Fix** It doesn't.

**Test** `staged_builder.txt`.

**Cost** None.
