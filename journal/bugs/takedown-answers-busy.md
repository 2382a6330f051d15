# A server with room says that it is busy as a takedown arrives

State: fixed

**Found by** `TestCommands/faults`, in seed 2, once in two runs.

**How it shows** A connection had fetched a file, and asked for a root just as that file was taken down. It got 503, "the server is busy", from a node with no fault.

**Cause** By reading: `Conn.Reset` leaves the port's table before it closes the socket. A request in between finds no place, and its refusal is still sent.

**Fix** A request that finds its connection gone from the table closes it, so the client asks again on another. That covers the eviction of an idle connection too, which had the same gap.

**Test** `TestAConnectionThatIsBeingClosedIsNotToldThatTheServerIsBusy`, seen to fail without the fix. The fault run's own failure was not reproduced.
