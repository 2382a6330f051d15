# A server with room says that it is busy as a takedown arrives

State: open

**Found by** `TestCommands/faults`, in seed 2, once in two runs.

**How it shows** A connection had fetched a file, and asked for a root just as that file was taken down. It got 503, "the server is busy", from a node with no fault.

**Cause** By reading: `Conn.Reset` leaves the port's table before it closes the socket. A request in between finds no place, and its refusal is still sent.
