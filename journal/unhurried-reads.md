# A mirror's CPU in a long transfer

**The problem.** Mirrors that were short of CPU made a landed release take 21 s to be everywhere. The targets were 8 s of CPU a GB for a gigabit relay and 4 for a leaf.
We expected most of the gain from relaying out of memory. That gained nothing, and the gain came from waking and asking less often. **The relay's target and the 100 Mbit/s leaf's are still missed, by about a tenth.**
A model did this work.

## The roofline

`perf` on 12 mirrors that fetch 200 MB, on four cores of a busy Xeon VM with data in tmpfs. Figures are seconds for each GB received.

| Work | 100 Mbit/s leaf | Gigabit relay, 2.4 copies out |
|---|---|---|
| SHA-256 and the CRC | 1.15 | 1.2 |
| Writing packs | 0.65 | 0.65 |
| Reading sockets | 0.45 | 0.5 |
| Reading packs, their CRC, and writing sockets | | 1.7 |
| The lab's own shaping and network | 0.45 | 1.4 |
| **Those: the roofline** | **2.7** | **5.5** |
| Go's scheduler and its monitor | 0.95 | 1.1 |
| `net/http`, fetching, allocation, stack growth and one copy | 1.8 | 3.0 |
| **In all** | **5.45** | **9.6** |

A leaf woke twice for each object of 140 kB: once for its header, and once for the rest. No function in the last row is large. It is the same code run cold after each wake-up, and about 1 ms for each request.

## What was tried

Fleets of 24 mirrors fetched 200 MB, four fleets side by side on an idle 32-core EPYC VM. `experiments/relay-variants.patch` has the switches and the script. Each cell has three runs.
In the bracketed ones the VM's host was short of CPU.

| s/GB | Gigabit relay, 2.4 copies out | 100 Mbit/s leaf | Gigabit leaf | Context switches a MB, 100 Mbit/s leaf |
|---|---|---|---|---|
| Before | (17.0), 9.7, 9.3 | (13.2), 5.5, 5.8 | (10.9), 5.1, 4.7 | 67, 52, 57 |
| **A. Read on a shared tick** | (15.0), 9.3, 7.9 | (9.7), 5.0, 4.7 | (9.6), 4.3, 4.0 | 47, 44, 42 |
| **B. Larger requests to near relays** | (15.3), 9.2, 8.4 | (10.1), 5.7, 4.9 | (10.8), 4.2, 4.2 | 50, 58, 50 |
| **C. Larger requests to a near origin** | (14.8), 8.2, 8.0 | (11.3), 5.8, 5.7 | (11.1), 4.5, 4.4 | 57, 58, 59 |
| **A, B and C (kept)** | 8.5, 8.6, 9.0 | 4.8, 4.3, 4.5 | 3.8, 3.8, 3.6 | 37, 34, 37 |
| Relay from a shared cache of 128 MB | 10.8, 9.4, 9.6 | 6.4, 5.5, 5.9 | 4.7, 4.3, 4.5 | 58, 59, 60 |
| Relay by `sendfile` | 9.0, 8.3, 8.4 | 6.4, 5.8, 5.9 | 4.9, 4.5, 4.6 | 63, 60, 62 |
| A, B, C and `sendfile` | 7.9, 8.2, 7.6 | 4.9, 4.9, 4.6 | 3.9, 4.1, 3.7 | 39, 41, 38 |

So a leaf gains a fifth, and a relay under a tenth, which is about the spread between runs. The median 100 Mbit/s mirror took 17.0 to 17.3 s with the three changes, and 17.5 to 17.6 s without.
A 10 Mbit/s leaf stays at 13 s/GB: it has so few bytes that its timers are most of its cost.

- **A.** While 24 MiB are left, nothing waits for any one object. So a lane's socket wakes the process only when the reply should be complete, or at a tick of 80 ms that all lanes share.
  It needs nothing of the sender, and so works with 0.7.0, TLS and nginx. An [earlier try](relay-cpu.md#what-failed) with a deadline on each read gained little, since each deadline was a wake-up of its own.
  A reply that compression has shortened would wait out a tick, so the pool expects only the smallest share of the plain bytes that it has lately seen. A fix beside a stage is read as before.
- **B.** 768 KiB was chosen so that 15 lanes hold a second of the link. With two or three lanes the same second allows 3 MB. It changes nothing on long paths.
- **C.** A holder asked the origin for two objects at a time, since its requests were a sixteenth of a window that a short path keeps small.
- **Memory** fails because the cost of reading a pack is the first load from RAM, which the socket's copy then pays instead. An object that is passed on as it arrives is in the processor's cache either way.
- **`sendfile`** saves about 1 s/GB, and would reach the relay's target. But it sends bytes that nobody has checked since they were stored, [which was once a bug](bugs/sendfile-sends-unchecked-bytes.md).
  The follower would catch rot by its hash, but would take the relay for a liar, and the relay wouldn't learn of its damage. We kept the invariant.

On the Internet fleet, with 12 mirrors and 120 MB, one run each on a busy machine showed the same pace (10.6 and 10.7 s) and an eighth fewer context switches on a leaf, but no less CPU.

## What is left

Each request passes through three of `net/http`'s goroutines, and each hand-over may wake a thread. A relay still wakes for every object that a parked request awaits.
