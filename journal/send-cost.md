# A crowd on two full cores

**The problem.** After [`sendfile` had gone](big-mirrors.md#choices), 19,000 downloads got 5.8 to 6.6 Gbit/s of the 10 that they asked for, and a change's worst lag was 4 to 6 s.
Packages cost 1.8 times nginx's CPU against a target of 1.5, and slow readers 12 times against 2.5.

Costs are seconds of CPU for each GB, over loopback, on EPYC VMs. "Busy" is one with a load of 25 to 120 on 32 cores, where runs differ by a tenth or more. A model did this work.

## The roofline

`experiments/send-cost/send.c` is a bare epoll loop with no HTTP and no store. It sends 160 KiB frames of a cached file, and reads next to nothing twice.
It has one client core, so its fast readers are slower than the lab's, and compare only with each other. Two runs, busy:

| Way | 32 fast readers | 400 at 1 MB/s | Are the checked bytes the ones sent? |
|---|---|---|---|
| `sendfile` into 4 MB sockets, as nginx does | 0.06, 0.10 | 0.08, 0.12 | No check |
| The same, a frame at a time, as for slow readers below | | 0.15, 0.18 | No check |
| CRC through a mapping, then `sendfile` | 0.18, 0.27 | 0.23, 0.32 | No |
| The same with `MSG_ZEROCOPY` | 0.30, 0.45 | 0.38, 0.55 | No |
| `sendfile` from a sealed `memfd` that holds everything | 0.14, 0.19 | 0.23, 0.27 | Yes, checked once |
| `write` alone, of one hot buffer | 0.24, 0.29 | 0.45, 0.47 |  |
| CRC through a mapping, `write`, and CRC again | 0.31, 0.38 | 0.49, 0.61 | A change is seen only once it has left |
| **`pread`, CRC and `write` (kept)** | 0.31, 0.44 | 0.54, 0.66 | Yes |
| `pread` into fresh pages, CRC, `vmsplice` and `splice` | 0.82, 1.26 | 1.09, 1.21 | Yes |

- **No way that copies can meet the target for slow readers.** nginx costs 0.10, so that is 0.25, and `write` alone costs more. This kernel clears each page that it gives a socket, which costs more than the copy.
- **No way that lends the page cache's pages is safe.** The client gets what a page holds at its last copy, whenever that is. A pipe pins a page against eviction, but not against a write.
- **A mapping gains next to nothing.** The cost of `pread` is the first load from memory, and the CRC then pays that instead.
- **Sealed copies are safe and cheap, but only on a hit.** They weren't built into the mirror. The slow readers' 500 MB don't fit in 200 MiB, and 19,000 connections leave little of 2 GB.
  They would flatter a benchmark with 500 MB of packages more than they would help a mirror with terabytes.
- Packages are not shown to be beyond the limit. In a profile at 0.58, where nginx took 0.36, `write` was 52%, `pread` 25% and the CRC 7%. Those alone are 1.35 times nginx.

## What was kept

**Downloads queue at a gate.** Go's poller attends to ready sockets in order, so each exchange of a transfer waited behind thousands of downloads. The governor that timed this queue
acted only after the announcement had come through it, and then halved the readers' rate. We had ruled out a limit on running readers, because the queue is in the poller. That holds for a semaphore:
Go polls properly only when nothing can run. The gate lets 64 writes through, and then sends a byte of its own through the poller before the next 64. So the poller's queue stays a few milliseconds long,
and readers keep all the CPU that is left. It replaces the governor, its probe and its pacer, and needs no word of whether a version is being fetched.

At first each TLS record took a turn. That raised the cost of 3,000 HTTPS downloads from 3.0 and 3.2 to 4.8 and 5.0, probably through cold CPU caches. With a turn for each 64 KiB it was 3.1 and 3.3, beside the governor's 3.4 and 3.5,
and the worst lag 0.8 s beside 1.6 s. At 160 KiB the cost was the same and the worst lag 1.05 s (busy, two runs each).

**A download waits before it reads,** and learns how much its socket takes at a wake-up. It used to read, be refused, wait with one byte, and read again. The kernel's limit for each socket is unchanged.
For slow readers a write went from 31 to 78 kB, and the bytes read for each one sent from 1.68 to 1.35. We expected that to halve their cost, and it took off 4 to 10%. With the CPU full it matters more, since a socket that has waited longer takes more.

Each by itself, with 19,000 downloads that ask for 1,250 MB/s. One run each; a rate above that is readers making up for a slow start.

| | Busy: MB/s | Cost | Worst lag, s | Idle: MB/s | Cost | Worst lag, s |
|---|---|---|---|---|---|---|
| The governor | 922 | 2.01 | 1.7 | | | |
| No governor | | | | 1,198 | 1.64 | 7.8 |
| No governor; waiting first | | | | 1,272 | 1.52 | 34 |
| The gate | 1,036 | 1.76 | 1.2 | 1,349 | 1.46 | 0.44 |
| **The gate, and waiting first** | 1,451 | 1.33 | 0.48 | 1,404 | 1.40 | 0.29 |

Two more idle runs of this set overran their time limit and their output was lost, so we don't know which variant was slow.

The final build and the one with the governor then took turns on an idle VM, three runs each, while other rows ran on other cores. The old build did better here than when the problem was measured.

| 19,000 downloads | MB/s | Cost | Median lag, s | Worst lag, s |
|---|---|---|---|---|
| `30db793` | 1,182, 1,031, 1,052 | 1.61, 1.79, 1.58 | 0.39, 0.60, 0.18 | 1.49, 2.24, 2.62 |
| `38e7f40` | 1,503, 1,363, 1,301 | 1.30, 1.43, 1.49 | 0.16, 0.15, 0.15 | 0.29, 0.24, 0.26 |

Three of those other rows cost about 6, and missed their rate: the new build's 2,000 downloads twice, at 346 and 289 MB/s, and the old one's slow readers once. They shared a kernel with the large crowd.
That wasn't traced, but it didn't recur with the VM to themselves. In these runs, the host was short of CPU during the new build's third:

| Cost, and times nginx | `30db793` | `38e7f40` |
|---|---|---|
| Packages | 0.58, 0.71, 0.64; 1.64, 1.87, 1.79 | 0.60, 0.57, 0.88; 1.68, 1.58, 1.55 |
| The ISO | 0.51, 0.65, 0.65; 1.62, 1.99, 1.89 | 0.51, 0.55, 0.81; 1.67, 1.78, 1.70 |
| Slow readers | 1.26, 1.19, 1.30; 15, 12, 13 | 1.11, 1.20, 1.50; 13, 12, 10 |
| 2,000 downloads, all at their rate | 1.43, 1.28, 1.26 | 1.25, 1.44, 1.51 |

The ranges overlap, so only the large crowd's gain is shown.

**Cached ranges aren't prefetched.** `fadvise` looks up each page, and was 4% of the packages' profile. Asking `cachestat` first took them from 0.84 to 0.79 (busy, two runs) and from 0.69 to 0.62 (idle, one).

## What was not

`experiments/send-cost/variants.patch` has these, for `ff5ff622`. Each is compared with the gate and waiting first.

| Change | Packages: busy; idle | Slow readers: busy; idle | Why not |
|---|---|---|---|
| None | 0.84; 0.69 | 1.37; 1.23 | |
| `MSG_MORE`, for full segments | 0.89; 0.75 | 1.38; 1.15 | Worse for packages |
| Writes that bypass Go's scheduler | 0.82; 0.61 | 1.34; 1.12 | The two machines disagree, and it needs `unsafe`. It deserves more runs. |
| Waking at an eighth of the socket's limit, not half | | 2 to 3% less; 1.11 | Two more system calls a wake-up, no gain in the crowd, and less in hand for a fast link |

## Whole frames

Slow readers still cost over twice what the bare loop does. On an idle VM, in three runs with 400 at 1 MB/s, that loop gave:

| Way | Cost | Times the 0.10 of nginx |
|---|---|---|
| `sendfile` into 4 MB sockets | 0.06 to 0.08 | |
| The same, a frame at a time | 0.14 to 0.15 | 1.4 |
| CRC through a mapping, then `sendfile`, which is unsafe | 0.19 to 0.21 | 2.0 |
| `write` alone | 0.35 to 0.37 | 3.7 |
| **`pread`, CRC and `write`: the floor** | 0.45 to 0.52 | 4.7, where the target is 2.5 |

In a busy profile of the mirror, `write` was 38%, the first read and check 25%, second reads and their sums 12%, Go's scheduler 11% and `poll` 2%. A frame took two wake-ups.
`experiments/send-cost/wake-ups.patch` has these variants, for `9ccae52a`. Each ran six times on an idle VM, in shuffled order. These are medians, with the range.

| Change | Slow readers | In their sockets, MB | Packages |
|---|---|---|---|
| nginx | 0.10 (0.10 to 0.12) | 484 | 0.38 (0.36 to 0.42) |
| None | 1.17 (1.00 to 1.22) | 46 | 0.64 (0.56 to 0.67) |
| **A: a socket goes over its limit to take a frame whole (kept)** | 0.93 (0.90 to 1.00) | 59 | |
| B: the same, waking later to hold less | 1.03 (0.95 to 1.07) | 49 | |
| Sockets of 1 MiB | 0.68 (0.61 to 0.92) | 323 | |
| C: `write` and `poll` bypass Go's scheduler | 1.04 (1.00 to 1.28) | 45 | 0.63 (0.50 to 0.74) |
| D: so does `pread`, with `RWF_NOWAIT` | 1.06 (0.99 to 1.15) | 46 | 0.65 (0.57 to 0.68) |
| E: the head shares a packet with the first frame | | | 0.65 (0.57 to 0.69) |
| B and D; D and E | 0.98 (0.86 to 1.09) | 50 | 0.61 (0.50 to 0.63) |

Deep sockets are cheapest, but take more than a small mirror's whole memory, and hold a second of bytes that can't be kept back for a relay. C, D and E are within the noise.
We also guessed that aligning the buffer with the file's pages would speed `pread` up. Six alignments all cost 0.11 to 0.16 (busy).

With A each byte is read once, where it was 1.34 times. As kept, it applies to the first write after a wake-up, on an unpaced link, for a client that takes the frame in under half a second, and up to three times the socket's limit.
So it does nothing for large crowds, whose sockets are small, or for fast readers. The builds took turns on an idle VM:

| | `4ca28321` | With whole frames |
|---|---|---|
| Slow readers, six runs | 1.12 (1.09 to 1.19) | 0.90 (0.86 to 0.91) |
| Packages, times nginx | 1.67, 1.77, 1.53 | 1.48, 1.75, 1.47 |
| 2,000 downloads | 1.50, 1.23, 1.20 | 1.11, 1.46, 1.18 |
| Lag behind a relay whose link 80 readers fill (`full-link.sh`): median and worst of 15, s | 0.46, 0.61 | 0.46, 0.59 |

Two runs of packages are under 1.5, but the change shouldn't touch them, so we take that for noise. All twelve runs, of these builds and the two below, have a median of 1.64.

## The crowd again

The gate has [changed](bugs/small-requests-starve-downloads.md) since the first figures, and `serve.Server` was split between `460072ff` and `9ccae52a`. Those two took turns on an idle VM, and no cost of the split shows above the noise.

| | `460072ff` | `9ccae52a` | With whole frames, on another VM |
|---|---|---|---|
| 19,000 downloads: MB/s | 1,454, 1,318, 1,328 | 1,283, 1,327, 1,290 | 1,463, 1,305, 1,274 |
| Cost | 1.35, 1.47, 1.45 | 1.51, 1.45, 1.48 | 1.35, 1.49, 1.51 |
| Worst lag, s | 0.26, 0.22, 0.20 | 0.27, 0.17, 0.28 | 0.27, 0.27, 1.06 |
| A small file, µs | 57, 78, 58 | 59, 56, 50 | |
| A 4 KiB range, µs | 108, 126, 113 | 116, 114, 102 | |
| Packages | 0.59, 0.60, 0.61 | 0.78, 0.61, 0.62 | |
| Slow readers | 1.09, 1.15, 1.11 | 1.25, 1.09, 1.14 | |

In the run with a lag of 1.06 s, the VM's cores waited 59 s for their host, against under 5 s in the others. That lag wasn't traced.

## What is left

- A socket overshoots its limit by up to one 64 KiB buffer. With 2,000 downloads, the sockets held 24 to 119 MB before these changes and 96 to 121 MB after, where a small mirror means to allow 42.
  That is kernel memory, on top of the process's 175 MiB. The low figures were probably taken while the governor starved the readers.
- Under TLS, a crowd reads most bytes twice, 16 KiB at a time.
