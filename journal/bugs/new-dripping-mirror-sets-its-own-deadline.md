# One dripping mirror holds a read up beside a healthy origin

State: fixed (a mirror that sends over 64 kB/s keeps its readers, which spares the origin)

**Found by** a model's check of a record of clients' requests, with hostile mirrors. 0.4.0 has it too.

**How it showed** The only mirror with a new version sent 5 bytes a second. A checkout of 450 kB had no file after 150 s.

**Cause** A request's deadline follows from the link's rate, and that had been measured from the drip alone. So its requests were never late, and nobody else was asked.

**Fix** A rate under 4 kB/s isn't believed when deadlines are set, unless the receiver's own limit explains it. They are then those of 16 kB/s, with no allowance for a source that is known to be slow.
That holds for a mirror's sync too.

A faster mirror still passed for a slow link. A read under 64 kB/s now [tries an idle source](../read-timeout.md#a-slow-mirror-or-a-slow-link).

**Test** `TestADrippingPeerDoesNotSetItsOwnDeadline` and `TestAReadLeavesASlowMirrorThatPassesForASlowLink`, each seen to fail without its fix.

**Cost** A link of under 32 kbit/s may carry more bytes twice. On loopback shaped to 48 kbit/s, three checkouts of 300 kB took 204 to 251 s, and 198 to 245 s without the fix.
At 20 kbit/s, behind a queue of 12 s, they fail with it and without.

**What failed, and wrong guesses** A floor of 16 kB/s for every rate left the script at 20 s. Dropping the allowance for any starved reader too brought that to 7 s, but at 48 kbit/s only half of the files had come after 250 s.

**For the changelog** A mirror that sends a few bytes a second no longer holds up a read or another mirror.
