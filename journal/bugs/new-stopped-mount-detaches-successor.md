# Stopping a mount detaches the one that replaced it

State: fixed

**Found by** a model, reading the mount's code. 0.4.0 has it too.

**How it showed** In a test: a mount was detached with a reader inside, a new one was made on the folder, and the old one was stopped. The folder
was then empty. By the code, the same follows if the new mount is laid over the old.

**Cause** A mount that stops detached whatever was at its path.

**Fix** It detaches only the file system that it mounted, told by the device number. A start detaches every dead mount there, since a covered one can
now be left.

**Test** `TestStoppingAMountLeavesItsSuccessor`. Seen to fail without the fix.

**Cost** None.

**What failed, and wrong guesses** A plain `stat` would do, but it asks the mount's own process, and one that is killed while it waits for itself
never ends (bug 80). `statx` can be told not to ask.

**For the changelog** Stopping an old mount could unmount a newer one on the same folder.
