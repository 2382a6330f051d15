# A reader refuses a restored file on an order that has been lifted

State: fixed

**Found by** the project's fault runner, seed 71102, once it read through the mount and lifted takedowns.

**How it showed** The mount gave `EACCES` for a file that had been published after a lift.

**Cause** After one failed fetch of the orders, a reader doesn't try again for 10 s, and goes by those that it has. That the run met just this is
inferred: it followed two rotations and a restart of the mirror, and the mount's log wasn't kept.

**Fix** An entry that is newer than its order makes the reader ask again. If no server can say, the read is unavailable.

**Test** `TestAFileThatIsNewerThanItsOrderIsNotRefusedOnOldWord`. Seen to fail without the fix.

**Cost** None.

**For the changelog** A reader could call a file taken down for 10 s after its order was lifted.
