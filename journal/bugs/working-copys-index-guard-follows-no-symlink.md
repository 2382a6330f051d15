# A working copy's guard on indexes follows no symlink

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** In Arch's layout, a working copy published a database that named a package which somebody else had deleted.

**Cause.** [The fix](index-guard-misses-a-package-behind-a-symlink.md) reached the origin's search, and not the publisher's.

**Fix.** The publisher follows the links on its own disk.

**Test.** `TestAWorkingCopysListKeepsAPackageBehindASymlink`

**Cost.** None.
