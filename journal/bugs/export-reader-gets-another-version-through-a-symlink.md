# A late reader of an export gets another version through a symlink

State: fixed for symlinks; open for `..`

**Found by** a model that tested the clients and connectors.

**How it showed.** A reader with no hold stayed past the grace in a folder that didn't change. A symlink in it then gave a later version's file, with no error.

**Cause.** [A reused tree](export-rewrites-a-tree-under-its-reader.md) keeps its unchanged folders, and their `..` leads into the new version.

**Fix.** By a model. A folder that has a symlink to a changed path is replaced too.

A reader that itself goes through `..` still gets the new version. Only replacing every folder would end that, at a rename for each of 2 million entries in each version.

**Test.** `TestALateReaderGetsNoOtherVersionThroughASymlink`, seen to fail without the fix. The tester's script passes. `TestKnownALateReaderGetsNoOtherVersionThroughItsParent` is expected to fail.

**Cost.** A rename for each entry of such a folder, and one more pass over a version's changes and the tree's symlinks.
