# Reads fail on a very slow link with a long queue

State: partly fixed (1 read in 12 still fails, and so does one behind a queue of minutes)

**Found by** a model, while it fixed [another bug](new-dripping-mirror-sets-its-own-deadline.md).

**How it showed.** On loopback shaped by `tc qdisc add dev lo root tbf rate 20kbit burst 3000 latency 12s`, with an MTU of 1,500, `get` of ten files of 30 kB exited 6 after 34 s. curl fetched them one by one in 134 s.

**Cause.** The client's requests run side by side, and are repeated when late. They overfill the queue: 210 packets were dropped, against none for curl. Then no request gets a byte within its 20 s.

**Fix.** A reader goes into single file (`schedule/queue.go`) once 4 s have brought between 0.5 and 4 kB a second on several requests, and the origin has done no better. It cancels all but the request that last brought a byte, and makes one at a time.
That ends with a request that is answered within a second, a rate of 8 kB/s, or 32 s under 0.5 kB/s, so a source that drips holds nobody. A reader also cancels no request to make room while the link only trickles.

| Tried, on that shaped loopback | Reads that finished | s |
|---|---|---|
| A first window of one request, by an earlier model | 0 of 1 | |
| Single file, from 1 kB/s | 1 of 4: the first bytes are mostly headers, and come in pieces of 2 kB | 159 |
| From 0.5 kB/s | 4 of 5 | 159 to 164 |
| No new requests, but none cancelled | 5 of 5, and with more guards on its start 2 of 8 | 185 to 202 |
| [That, with none cancelled to make room](../experiments/long-queue-without-cancelling.patch) | 4 of 8: every connection can be waiting to resend at once | 199 to 202 |
| **Single file, with none cancelled to make room before it begins (kept)** | 11 of 12; the last was not traced | 156 to 163 |

Five passes of five misled: traces then showed runs in which all 24 requests were cancelled in the first 4 s, and their two replacements waited behind what had been sent for them.

**Test.** `TestBehindALongQueueAReaderMakesOneRequestAtATime`, seen to fail without the fix, and two tests of how it ends.
`TestKnownAReadFinishesBehindALongQueue` still fails. Its link drops nothing, so the first flights make a queue of over two minutes, and `--timeout` must be longer than that.

**Cost.** If every server gives under 4 kB a second and one then recovers, a read may take up to 32 s longer to use it.
