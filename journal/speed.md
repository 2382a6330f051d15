# Speed with one origin and one mirror

The figures are in [the page of earlier figures](earlier-figures.md#one-origin-one-mirror). This is how they were taken, what changed, and what is known of each miss.

## Against 0.1.0
The work after 0.1.0 was timed on a crowded machine, so we took every figure again on idle 32-core VMs. Here 0.1.0 and `1a5177a` ran one after the
other on one VM, with the same lab and seed, on the whole stand-in. The last column is three later runs on another.

| | 0.1.0 | `1a5177a` | `0815c74` | Why |
|---|---|---|---|---|
| First import, s | 39.2 | 17.6 | 20.8, 19.8, 17.2 | [publisher](publisher-speed.md#the-import), [origin](origin-intake.md#hashing-ahead) |
| Cold copy, s | 24.0 | 12.7 | 13.7, 12.6, 12.4 | [transfer](transfer.md#many-cores) |
| Small publish to three nodes, ms | 185 | 97 | 103, 112, 107 | [publisher](publisher-speed.md#the-32-mb-index), [origin](origin-intake.md#hashing-ahead) |
| By scanning, s | 2.79 | 0.89 | 0.90, 0.93, 0.91 | [publisher](publisher-speed.md#the-scan) |
| Mirror update, ms | 10.5 | 7.7 | 8.1, 8.2, 8.6 | Within the noise: other pairs had 0.1.0 ahead |
| Its kB beyond the payload | 49 | 16 | 17, 17, 7 | [deltas](deltas.md) |
| A `mirror --once` that frees, ms | 58 | 47 | 51, 45, 45 | [collector](collector.md#what-grew-with-the-store) |
| Small files, thousands a second | 36 | 54 | 58, 65, 63 | [HTTP reader](http-reader.md#small-files-in-a-large-tree-the-cache) |
| 25 files at 100 ms, ms | 735 | 348 | 338, 343, 340 | [lookups](client-lookups.md) |
| An empty origin node, s | 25.6 | 13.7 | 15.6, 14.2, 16.3 | [transfer](transfer.md#many-cores) |
| Sessions' p99 at 22 a second, ms | 45 | 41 | 48, 50, 54 | No gain |
| Mirror's MiB, copying and serving | 127, 122 | 165, 147 | up to 164, 148 | The price of the lanes and the cache |
| Publisher's MiB, importing and scanning | 630, 144 | 691, 236 | up to 708, 236 | The price of the ballast and the excerpts |
| Origin's MiB | 423 | 319 | up to 337 | |

Two more pairs took turns on a third VM, with `--stream`. A tar is slower to import than a folder.

| | 0.1.0 | `60a8d76` |
|---|---|---|
| First import, s | 60.7, 42.5 | 30.1, 29.3 |
| Cold copy, s | 39.0, 23.2 | 13.5, 12.9 |
| Small publish, ms | 371, 352 | 320, 242 |
| Small files, thousands a second | 35, 36 | 58, 61 |

### What the comparison taught
**Part of the apparent gain was the VM.** 0.1.0 was published with 57 s for an import and 37 s for a copy, and takes 39 and 24 s above. Whatever runs first on
a new VM is slow, presumably because the host has yet to supply its memory: see the first pair, and `dd`, which made 529 MB/s then and 2,100 now. The lab times
Slipway before its peers, so that had counted against it. For the other runs we filled `/dev/shm` once and emptied it before timing anything. The real gain is
about two times, not three.

**One rsync was too easy a peer.** OSTree was given 17 shards for its import, and rsync one process for its copy. With the same shards it needs 8.3 and 9.0 s, not 100.

**OSTree had never imported the whole tree**, because the lab always went on to its far longer pull. It now pulls only for rows that time a pull. Its import
took 73 s, half of casync's, so it is the peer to beat.

## 0.3.0 against 0.2.0
Three runs of each in turn on a quiet 32-core VM, with the same seeds and the same lab.

| | 0.2.0 | 0.3.0 | |
|---|---|---|---|
| Cold copy, s | 12.7, 13.8, 12.6 | 11.4, 11.4, 11.2 | Sharded rsync still wins, at 8.2 to 8.4 |
| The same at 300 ms, % of the link | 80.7, 79.8, 82.2 | 89.9, 89.8, 91.1 | [Pacing](pacing.md) had seen 91.1 twice, at real-time priority |
| Small files, thousands a second | 66, 63, 61 | 75, 70, 74 | For 25 MiB more memory ([misses](http-misses.md)) |
| Sessions at 22 a second, p99 in ms | 35, 38, 38 | 39, 37, 34 | **No gain** |
| The origin's memory, MiB | 310 to 333 | 361 to 377 | Not looked into |

On a busy machine the [client's new way of reading its cache](client-cache.md) had cut a session's median from 26 ms to 17. On a quiet one nothing shows, so that row is met
through a quicker VM or the changes to the lab, and not through the product's. The fleet's lag misled the other way: its median rose from 1.1 s to 1.4 s, and we suspected the new
planner until 0.2.0 gave 1.6 s on the same VM. Neither comparison would have come out right without running the old build in turn.

## 0.4.0 against 0.3.0

The two took turns on one idle VM, with one seed. At 300,000 files, three runs each, an import, a scan and small changes were level or faster.
Copies were not, once they went through the scheduler.

| s | 0.3.0 | With the scheduler | Mended, one run on another VM (0.3.0 beside it) |
|---|---|---|---|
| Cold copy | 2.4, 1.9, 1.9 | 5.7, 5.4, 5.7 | 3.1 (2.7) |
| An empty origin node | 3.4, 5.4, 5.3 | 8.5, 8.6, 8.5 | 2.7 (2.8) |
| 2 GB at 300 ms | 22, 22, 30 | 40, 41, 37 | 28 (22.5) |

- Every event looked at every waiting object, even when no source had room. That held the pool's lock for a third of a near copy.
- A request was at most a 96th of what was left, but a lone source takes 32 at once. So each flight brought a third of the rest, and the last 150 MB took 6 s.

A far copy still takes 3 to 6 s longer to fill its link, since the window starts narrow for the sake of slow links. On a busy machine, 1 GB took 18.0 s against
0.3.0's 15.1. Growing requests fourfold gave 19.7 s, and 64 connections 20.2.

The mended build was commit `2317602` on a slightly earlier base, with huge pages still in the publisher. On the whole stand-in, one run each
(0.3.0's own published cold copy, 11.4 s, was on a faster VM):

| | 0.3.0 | Mended |
|---|---|---|
| Import | 24 s | 18.5 s |
| Cold copy | 17.3 s | 18.9 s |
| Small publish; by scanning | 133 ms; 1.13 s | 102 ms; 0.90 s |
| Mirror update; freeing a version | 11.4 ms; 54 ms | 8.6 ms; 42 ms |
| Restart of a mirror; of an origin node | 52 ms; 59 ms | 43 ms; 61 ms |
| 25 files at 100 ms | 368 ms | 341 ms |
| Peak memory of the publisher, the origin and the mirror, MiB | 714, 376, 171 | 751, 365, 177 |

## 0.6.0 against 0.5.0
Holders replaced the mesh, and the server and the commit path were rewritten. Each had been timed by itself, mostly on busy cores. Here the whole takes turns with
0.5.0 (`9129fd3`), old first, on fresh 32-core AMD EPYC VMs. The new lab drove both. No run was a warm-up and none is left out, so the first pays for untouched memory.
[The page of earlier figures](earlier-figures.md) has the commands.

### The Internet fleet of 24
Three jobs ran side by side: the fleet on 12 cores, a 250 MB change and then the downloads on 12, and one origin and mirror on 8. The 250 MB are eight random files,
published to an idle fleet of the same shape after three routine changes. A share is the time that the link needs over the time taken.

| | 0.5.0 | `55fab52` |
|---|---|---|
| Lag p50, s | 1.208, 1.221, 1.215 | 1.080, 1.072, 1.091 |
| p99 of 340 pairs | 1.829, 1.827, 1.948 | 1.584, 1.495, 1.560 |
| Worst | 1.868, 1.991, 2.172 | 1.651, 1.601, 1.625 |
| Acknowledged, median, ms | 85, 80, 84 | 81, 88, 86 |
| CPU a publish, ms: gigabit relays | 383, 401, 391 | 225, 225, 212 |
| Other relays | 309, 309, 307 | 115, 116, 122 |
| Other fast mirrors | 203, 211, 205 | 104, 112, 106 |
| Slow mirrors | 122, 125, 126 | 56, 58, 55 |
| The origin's copies | 3.30, 3.25, 3.22 | 3.14, 3.13, 3.13 |
| Sessions; none failed | 66, 72, 73 | 81, 92, 89 |
| 250 MB at 100 Mbit/s: median share (slowest) | 0.93 (0.88), 0.93 (0.88), 0.93 (0.87) | 0.96 (0.88), 0.89 (0.81), 0.91 (0.78) |
| At a gigabit | 0.23 (0.09), 0.21 (0.09), 0.23 (0.09) | 0.33 (0.11), 0.33 (0.14), 0.31 (0.13) |
| CPU, s/GB | 22.3, 20.5, 19.9 | 8.2, 9.5, 9.3 |
| The origin's copies | 2.83, 2.93, 2.92 | 3.26, 3.29, 3.31 |
| The VM's wait for its host, s | 16, 14, 3 | 1, 1, 1 |

The p99 fell by 15%, and CPU by two fifths to three fifths. Two earlier results didn't hold. We had 0.92 to 0.97 of a 100 Mbit/s link and 6.6 to 7.7 s/GB, and took both targets
for met. Here both are missed, and two runs of three are behind 0.5.0 at 100 Mbit/s. The mesh's CPU is also a quarter above its earlier figure, so the setting probably explains the CPU.
The share was not traced.

### One origin and one mirror
With 200,000 files. The eight-core runs are medians of 9 changes, and the others of 15, which is why their payloads differ.

| | Eight cores, busy VM: 0.5.0 | `55fab52` | Idle VM: 0.5.0 | `3618e0e` |
|---|---|---|---|---|
| Import, s | 6.9, 5.28, 5.24 | 5.39, 4.99, 5.1 | 3.97, 4.45, 3.08 | 2.9, 2.82, 3.37 |
| Copy, s | 3.23, 2.42, 2.19 | 2.31, 2.21, 2.2 | 2.36, 2.59, 2.25 | 1.98, 2.29, 2.42 |
| Publish, ms | 144, 93, 98 | 97, 99, 111 | 124, 108, 106 | 110, 109, 107 |
| Scan, ms | 1,200, 1,110, 1,090 | 729, 720, 720 | 538, 554, 517 | 410, 409, 456 |
| Update, ms | 13.5, 8.3, 8.4 | 8.3, 9.9, 11.5 | 10.3, 9.3, 9.2 | 10.8, 10.3, 10.3 |
| Its bytes for its payload, kB | 141 for 127 | the same | 345 for 332 | the same |
| Free, ms | 46, 48, 42 | 45, 46, 44 | 52, 59, 50 | 51, 51, 56 |
| The freeing alone, ms | 1.76, 2.09, 1.70 | **3.10, 2.88, 3.08** | 1.89, 2.43, 2.35 | **3.19, 3.57, 3.58** |
| Restart, ms: mirror | 59, 54, 57 | 51, 47, 46 | 65, 67, 73 | 43, 34, 38 |
| Origin | 82, 58, 60 | 40, 41, 48 | 79, 74, 69 | 50, 50, 49 |
| Peak MiB: import | 399, 423, 434 | 430, 422, 422 | 607, 651, 610 | 626, 616, 647 |
| Copy | 161, 166, 166 | 166, 167, 170 | 167, 169, 167 | 169, 167, 167 |
| Publish | 51, 54, 59 | 58, 60, 60 | 60, 60, 58 | 63, 65, 61 |
| Scan | 182, 190, 185 | 151, 146, 150 | 287, 305, 293 | 166, 167, 172 |
| Origin | 283, 305, 303 | 278, 269, 267 | 332, 342, 352 | 303, 313, 302 |
| Serving mirror | 91, 91, 91 | 56, 55, 54 | 106, 100, 99 | 71, 65, 66 |

The freeing alone costs about 1.2 ms more in both settings, which is past the 15% that a figure may slip. The update's median is 19% worse in one and 11% in the other, with ranges that
overlap or touch. Neither was traced. The scan was meant to undo 0.5.0's doubling, and takes 0.65 to 0.76 of its time, so it is probably still behind 0.4.0, which wasn't run.

With `--stream --files 2000000 --bytes 2GB --index 1kB` there were only two turns each, on a host that grew busy. Memory is within 11% of 0.5.0's. Most times vary more between
runs than between builds, so they show neither a loss nor its absence. Best against best, the copy, the update and the freeing are 27 to 30% worse, which needs a quiet rerun.

| 2 million files | 0.5.0 | `3618e0e` |
|---|---|---|
| The VM's wait for its host, s | 1, 155 | 23, 66 |
| Import, s | 33.3, 35.3 | 20.2, 29.2 |
| Copy, s | 11.6, 16.8 | 14.7, 16.0 |
| Publish, ms | 43, 66 | 76, 48 |
| Update, ms | 8.3, 13.2 | 15.6, 10.8 |
| Free; the freeing alone, ms | 50, 71; 1.9, 2.6 | 81, 50; 4.1, 2.4 |
| Restart, ms: mirror; origin | 60, 92; 92, 118 | 118, 66; 88, 65 |
| Peak MiB: import; copy | 730, 732; 170, 174 | 734, 735; 174, 173 |
| Origin; serving mirror | 391, 388; 57, 57 | 402, 410; 63, 62 |

### Downloads without `sendfile`
CPU s/GB of `55fab52`. Each run is `serving --size 1GB --runs 1`, so each has new files.

| Load | Slipway | nginx |
|---|---|---|
| `small` | 42.1, 23.9, 42.1 | 14.2, 10.6, 15.3 |
| `packages` | 0.671, 0.683, 0.650 | 0.372, 0.364, 0.369 |
| `iso` | 0.618, 0.611, 0.659 | 0.319, 0.313, 0.316 |
| `ranges` | 27.7, 28.5, 27.6 | 4.94, 5.04, 5.12 |
| `indexes` | 0.463, 0.476, 0.493 | 0.349, 0.343, 0.348 |
| `slow` | 1.12, 1.27, 1.09 | 0.091, 0.099, 0.100 |
| `packages/tls` | 1.30, 1.34, 1.16 | 1.38, 1.56, 1.17 |
| `packages/proxy` | 2.43, 2.33, 2.45 | 1.80, 1.31, 1.24 |
| `crowd` | 1.49, 1.39, 1.37 | 0.199, 0.167, 0.165 |
| `crowd` of 19,000, `3618e0e` | 2.01, 2.58, 2.35 | 0.60, 0.41, 0.62 |
| Its MB/s | 827, 729, 811 | 1,250, 1,249, 1,250 |

With `sendfile`, on another VM, packages cost 0.68 against nginx's 0.48, and the slow readers 1.23 against 0.24. So the ratios rose because nginx was cheaper here and the mirror wasn't.
[Big mirrors](big-mirrors.md) has that change by itself. In a crowd the mirror also fetches changes, and slows its readers for them, while nginx only serves.

### Larger fleets
Only the new build ran these. With 100 mirrors on the Internet's paths, `3618e0e` had p90s of 2.23, 2.45 and 2.00 s, p99s of 3.03, 4.71 and 2.46, and worst lags of 3.18, 5.03 and 3.09.
The lab delivered 22, 17 and 19% of packets late, at a peak of 28 or 29 cores. So these runs can't tell the design's tail from the machine's.

The standard fleet of 600 had a publish every 6 s. An earlier build of 0.6.0 ran on another VM, so the columns are not a fair race.

| | `0b344be` | `3618e0e` |
|---|---|---|
| Lag p50, s | 3.28, 1.74, 2.25 | 2.95, 2.38, 1.80 |
| p99 | 7.84, 3.37, 2.56 | 4.64, 2.90, 2.12 |
| Worst | | 4.81, 4.39, 2.79 |
| The VM's wait for its host, s | 150, 90, 15 | 144, 67, 37 |
| CPU a publish, ms: gigabit relays; other relays | | 259, 212, 193; 137, 131, 107 |
| Sessions' p99, s; none failed | | 3.9, 2.2, 1.6 |
| The origin's copies in the cold start | 12.4, 10.3, 11.5 | 5.4, 9.4, 7.6 |

On both VMs the p99 fell with each run, as did the wait for the host. Even the best run misses 2.0 s.

## The misses
These are 0.2.0's.
- **Cold copy against rsync in shards:** 12.7 and 12.6 s against 8.3 and 9.0, in the same runs. We check every object's hash and seal one version, and it does
  neither. 2 million tiny files take 8.4 s, so two thirds of our time goes by the object and not by the byte. One walker still visits every node
  ([transfer](transfer.md#many-cores)); a later profile [confirmed it](transfer.md#sketches-and-sealing-in-groups).
- **Small files:** 0.58 of nginx at `1a5177a`, and 0.64, 0.73 and 0.74 at `0815c74`. We don't credit the commits between them: nginx itself went from
  94,000 a second to 85,000. A third of the requests are the first for their file, and cost an index read, a pack read, a zstd frame and a hash
  ([HTTP reader](http-reader.md#small-files-in-a-large-tree-the-cache)).
- **Bytes of an update:** 16 kB beyond the payload against rsync's 12, then 17 against 17, and 17 against 22. The index's edited chunks still travel whole. Sending them
  as patches saved 38 kB and cost 4 ms ([deltas](deltas.md#what-to-encode)).
- **Cold copy at 300 ms:** 82% of 1 Gbit/s over 181 s. Headers cap the figure at 96.5%, and a start that loses 7 s explains four points more
  ([transfer](transfer.md#distance-with-a-short-queue)). So the link was not full in mid-copy either: see [pacing](pacing.md).
- **Sessions.** The mirror spends 2 ms on one. The rest is the client verifying 32 MB from its cache, which it must, since nothing in that cache is trusted.
  A run has 440 sessions, so its p99 is the fifth slowest.
- **A renamed folder** costs as much as changing every file in it ([publisher](publisher-speed.md#other-shapes)).

The rest of this page led to 0.1.0.

## Against `baseline`
200,000 files, three alternating runs each on a quiet 32-core VM: `slipway-lab bench import copy free publish update scan --files 200000 --repeat 5`.

| | `baseline` | `6cef085` |
|---|---|---|
| First import, s | 6.0, 6.4, 8.2 | 5.3, 5.2, 6.5 |
| Cold copy, s | 3.1, 3.5, 4.0 | 2.9, 3.1, 3.4 |
| Small publish, ms | 303, 361, 366 | 174, 194, 192 |
| Its memory, MiB | 105, 110, 107 | 56, 60, 58 |
| By scanning, ms | 512, 473, 524 | 476, 635, 480 |
| Mirror update, ms | 7.5, 10.1, 9.9 | 8.5, 9.6, 7.7 |

Only the small publish gained by more than the noise. At 2 million files `baseline` ran once, and was stopped for lack of time after importing in 47 s
and copying in 28 s. That is **quicker** than 0.1.0's 54 to 57 s and 37 s. It ran last, on memory that the VM had already touched, and 0.1.0
ran early, when `dd` into tmpfs made only 529 MB/s. That was all of it: on touched memory 0.1.0 later took 39 and 24 s.

### Did the late changes cost anything?
We suspected coalesced reads and timer slack of slowing the cold copy and small files. "Off" is `b717506` with those two disabled. The builds took turns, all
with `CGO_ENABLED=0`, on a shared VM whose load went from 4 to 49: `slipway-lab bench import copy http --seed 7 --binary BUILD`.

| | `baseline` | `b717506` | Off |
|---|---|---|---|
| `--files 200000`, six cores: import, s | 7.8, 8.6, 9.3 | 7.3, 7.2, 7.5 | 7.5, 8.1, 7.7 |
| Cold copy, s | 2.7, 3.1, 3.5 | 2.6, 2.9, 2.7 | 3.0, 2.5, 3.1 |
| Small files, thousands a second | 38, 45, 47 | 71, 82, 57 | 56, 70, 60 |
| `--stream --files 2000000 --bytes 2GB --index 1kB`, eight cores: import, s | 37, 35 | 27, 24 | |
| Cold copy, s | 20.5, 13.8 | 17.5, 13.5 | |
| Small files, thousands a second | 30, 31 | 46, 44 | |

The guess was wrong. Switching them off gained nothing, so both stay.

## Changes
**Uploads in full TLS records.** A profile of the 20-million-file import had 18 to 20% of the publisher's and origin's CPU under `net.Buffers.WriteTo`. It was
chosen to avoid a copy, but `net/http` flushes each write of a chunked body, so every header and every tiny object was a TLS record and a system
call. Hiding `WriteTo` gathers them. On 100,000 ordinary files on a busy machine it made little difference: 4.52 and 4.25 s before, 4.41 and 4.04 s after.

**A smaller cache on the origin.** Its memory tripled from 200,000 tiny files to 2 million, and then stayed put at 20 million: a budget filling, and
no leak. The budget was buying nothing that we could measure.

| Store's budget | Peak at 200,000 | Peak at 2 million | Import of 2 million | Small publish |
|---|---|---|---|---|
| 384 MiB | 221 MiB | 706 MiB | 21.1 s | 34 ms |
| **96 MiB** | 232 MiB | 273 MiB | 20.6 s | 30 ms |

We feared more index merges in a very large import, but 20 million files then took 213 s and 328 MiB on a lightly loaded machine, against 240 s and
703 MiB before. Readers that fall back to the origin find fewer cached nodes, which was not measured.

## Slow start under a lookup
25 files at 100 ms took four exchanges, but 6.2 round trips at 10,000 files and 7.4 at 2 million.
A trace at 40,000 files showed one connection, and no request for keys or mirrors: start-up 18 ms, connect 108, `/head` 107, `/lookup` **312** for 52 kB,
and `/objects` 123 for 22 kB. Medians of nine from `slipway-lab bench import copy far-get --files 40000 --seed 7`, with BBR unless said:

| `b717506` | Off | `baseline` | Reno | `initcwnd 100` on the mirror's route |
|---|---|---|---|---|
| 663 ms | 668 | 675 | 638 | **441** |

A delaying proxy hides this, since it ends each connection nearby. [Several connections](client-lookups.md) were the cure.

## A wrong figure
The first quiet run said that an update moved 19 MB. A count for each update showed 100 MB in the first three and the usual amount after: the mirror
had joined the fleet and was measuring its link. The benchmark's mirror now stays out of the fleet. The 100 MB are real for a member on a very fast link.

## What the later fixes cost

Making each CRC before the hash, and sending uploads in pieces, might have slowed the plain case. `cd9b408` and `c0368f17` took turns on an idle 32-core VM, with `slipway-lab bench import copy publish update --files 200000 --repeat 15 --seed 11`.

| Three runs each | Before | After |
|---|---|---|
| Import, s | 3.04, 3.43, 2.59 | 3.56, 3.02, 2.52 |
| Cold copy, s | 2.01, 2.19, 1.77 | 2.34, 2.24, 1.84 |
| Small publish, ms | 100, 108, 93 | 105, 110, 95 |
| Mirror update, ms | 8.4, 10.1, 7.9 | 9.1, 9.6, 7.3 |

The copy was 2 to 16% slower in each pair, which is less than its runs differ. The rest shows no change.

## After the changes for builders and failover

One origin and one mirror with 100,000 files, on 32 idle cores. The builds took turns, three times each.

| | `460072ff` | `785c53d5` |
|---|---|---|
| Import, s | 2.23, 1.62, 1.64 | 1.65, 1.56, 1.70 |
| First copy, s | 0.94, 0.82, 0.82 | 0.90, 0.96, 0.90 |
| Small publish, ms | 138, 107, 107 | 106, 114, 103 |
| Its update, ms | 12.2, 11.1, 9.0 | 11.7, 11.1, 11.2 |
| By a scan, ms | 315, 311, 298 | 320, 302, 295 |
