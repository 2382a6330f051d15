# Whole sessions on two cores

**The problem.** The reader had a second, hand-written HTTP server (the [express lane](http-reader.md)) and a cache with its own allocator outside the heap. Both were built for a count of
small requests a second. What a mirror's operator needs is installs for each core, so each had to gain a quarter in whole sessions or go.

`slipway-lab capacity` records 8,000 different sessions with every byte checked, and repeats them 32 at a time, each on a new connection. The tree was the stand-in at 200,000 files in 2 GB, in tmpfs.
The server had two cores of an otherwise idle 32-core EPYC VM. [`experiments/express-lane`](experiments/express-lane) has the script, and patches that take each part out of `0c2bcad`, which has the code that lost.

| Sessions a second: median (range) of three | Verified | Stock, index unchanged | Stock, 10 MB index | Stock, 32 MB text index |
|---|---|---|---|---|
| Both (0.3.0) | 4,080 (3,719-4,334) | 2,510 (2,488-3,131) | 340 (264-350) | 88 (77-94) |
| The allocator alone | 4,024 (3,791-4,172) | 2,562 (2,295-2,705) | 333 (326-361) | 96 (86-99) |
| Neither: `net/http`, and 56 MiB of LRU on the heap | 4,151 (3,760-4,633) | 2,348 (2,231-2,550) | 366 (285-370) | 100 (86-104) |
| As kept, with fair shares and the steps below | 4,069 (3,578-4,214) | 2,106 (1,850-2,299) | 448 (424-469) | 99 (87-118) |
| nginx, with `sendfile` and no hashing | | 4,624 (4,584-5,156) | 574 (559-642) | 199 (168-224) |

Neither part gains a tenth by itself, so both went, with 550 lines. A verified session never used either. A stock one has nine requests, and the lane took a connection over only after four.

**What it costs.** A session with an unchanged index is slower than in 0.3.0: by 16% above, and by 30% in a second set of runs (2,816 against 1,965), in which verified sessions lost 10% and those with the text index gained a half.
In a profile, fair shares are 4% of it and reopening packs 3%. The rest is `net/http` and a cache of less than half the size. Under wrk, small files fell from 75,000 a second to 33,000, and the mirror's peak rose from 168 MiB to 189.
With a publish every few minutes a stock tool seldom finds its index unchanged, and when it fetches one that is nine tenths of its cost.

## The roofline

On loopback a send also pays for the receiver's TCP, so these are floors for this set-up and not for a real link.

| Session | Bound by | Floor | Reached |
|---|---|---|---|
| Verified: 3.3 requests, 88 kB | System calls, which are 46% of a profile | about 0.22 ms, or 9,000 a second | 0.45 of it |
| Stock, unchanged: 9 requests, 80 kB | The same; nginx does little else | 0.4 ms | 0.46 |
| Stock, 10 MB | The kernel's send, which is 82% of a profile | 3.3 ms | 0.78 |
| Stock, 32 MB of text | The same, in chunks so small that they are copied together first | 10 ms | 0.50 |

Two cores thus send 3 to 4.5 GB/s of indexes, and a 1 Gbit/s uplink carries 12 sessions a second with a 10 MB index, or 1,400 verified ones. **The link runs out long before the cores do.**

A tree larger than memory adds the disk. A cold small file is a read of the index and one of a pack, and as much again for its folder's node. In a tree of 2 million files [about 0.7 objects a request](http-misses.md) missed even the larger cache.
If the kernel had none of them, a stock session would make 12 reads: 8,000 sessions a second on a disk of 100,000 reads a second, and 12 on a spinning one. That is arithmetic, and was not measured.

| Step | Gain |
|---|---|
| Cache whole chunks, and write large ones without a copy; buffers of 64 KiB | 366 to 448 with the 10 MB index, though a second set of runs showed no gain |
| Cache the records of the nodes that lookups send | The store's share of a verified session's profile fell from 29% to 21%. The rate didn't move beyond the noise. |
| Read a miss into pooled memory | Such reads were a fifth of the garbage. Not timed alone. |

Not built: `sendfile`, which would send bytes that nobody has hashed, and joining the two writes that `net/http` makes of any response over 4 KiB.
