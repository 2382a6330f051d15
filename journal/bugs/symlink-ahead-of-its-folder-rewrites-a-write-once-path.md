# A symlink ahead of its folder rewrites a write-once path

State: fixed

**Found by** a model that tested the fix of [the symlink in a folder's place](symlink-in-a-folders-place-rewrites-a-write-once-path.md). 0.8.0 has it too.

**How it showed.** A folder became a symlink that led nowhere yet, or through another symlink. A later publish then gave its write-once path other bytes.

**Cause.** The check gave up on a link that led to no folder, and looked only at the link that changed.

**Fix.** The tombstones go to where the link's own text leads, whether or not that exists. A link that replaces write-once files may pass through no other.

**Test.** `TestASymlinkInAFoldersPlaceLeadsNoPathToOtherBytes`.

**Cost.** None.
