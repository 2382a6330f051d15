# A full export with its state on that disk stays for good

State: fixed

**Found by** a model that tested the mount, exports, caches and the reading commands on 0.8.0.

**How it showed.** A version didn't fit, and was reverted. The export kept the unfinished tree and the full disk, over restarts too.

**Cause.** It discarded that tree only once it had pinned another version, and the pin couldn't save its floor. The earlier test kept its state on another disk.

**Fix.** A pin that has no room shows that there is a newer version, since no other root is saved. That is now reason enough.

**Test.** `TestAFullExportTakesARevertThoughItsStateIsOnThatDisk`.

**Cost.** None.
