# An outage is reported as a takedown that was lifted

State: fixed

**Found by** the fault runner, in seed 3, once a model had it lift takedowns and read through the mount.

**How it showed** A file was taken down, the order lifted, and the bytes published again. The mount's only mirror was killed during a read of the first name, and the read gave
`EACCES`, not `EIO`. A command would exit 9, and say that the bytes had not been published again.

**Cause** A session explained any read that no server could satisfy by an order older than the entry, even if no server had answered.

**Fix** It does so only if a server said that it lacks the bytes.

**Test** `TestAnOutageIsNotBlamedOnALiftedOrder`, seen to fail without the fix. The tests' stand-in for an erased file answered 404, which no server does. It now says that it lacks each object.

**Cost** None.

**For the changelog** While servers were down, a file whose takedown had been lifted could be reported as still erased.
