# An export kept a damaged copy of a taken-down file

State: fixed

**Found by** a model that tested the clients.

**How it showed.** One bit of an exported image had flipped before the image was taken down. The rest stayed in service, with no message.

**Cause.** The export removed only files that had the order's hash, and its scrub skips withheld entries.

**Fix.** Where the log proves that a tree has the withdrawn entry at a path, the file there is removed unread. The hash decides only for other trees, and for the adopted folder, which no log describes and which is not in service.

**Test.** `TestATakedownRemovesADamagedCopy`, seen to fail without the fix. The tester's script passes.

**Cost.** None.
