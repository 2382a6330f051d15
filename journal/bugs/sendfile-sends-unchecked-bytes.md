# A response completed with bytes that changed after their check

State: fixed

**Found by** the lab's fault runner, and by a test of package serve on a loaded machine.

**How it showed** A mirror completed a 200 for a 600 kB file with flipped bits, under the right ETag. The pack had been damaged 27 ms into a read of 101 ms.

**Cause** A response checked a frame in a buffer, and then had `sendfile` send it from the pack. That hands the socket the page cache's own pages, so the client gets what they hold when
the last copy is made. Over loopback, as behind nginx, that is when the client reads. A page may also be evicted and read again in between. Under TLS with no memory free, the pack was read again with no check.

**Fix** Each byte is written from the memory in which it was checked. When the socket is full, the response keeps a CRC of each 4 KiB that is left, gives its buffer back, and waits with one byte in hand.
It then reads and checks only what the socket is likely to take. So a slow reader still holds no buffer, and the rule that a check lapses after 10 s has gone.

**Rejected** Holding back the last byte until all else is acknowledged and checked again. A loopback receiver acknowledges pages that it has yet to copy.

**Test** `TestDamageAfterAFramesCheckReachesNoClient`, seen to fail without the fix, both plain and under TLS. It replaces `TestACheckLapses`.

**For the changelog** Nothing: it was never released.
