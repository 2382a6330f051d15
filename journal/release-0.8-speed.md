# 0.8.0 against 0.7.0 and the first version

0.8.0 added an index check, a record written with each version, uploads to every node and a coded push. None of the figures that may not slip by more than 15% had been measured since.
So it took turns with 0.7.0 (`f3c389d1`) and the first version (`b5cd1dc0`) on fresh, idle VMs with 32 AMD EPYC cores. Today's lab drove all three. Each round had a new seed, which the builds shared.
No run was a warm-up, and none is left out. A model ran everything. [The manual](../docs/internals/performance.md) has the commands and the medians.

## One origin, one mirror

### 200,000 files

`634be6e4`, seeds 8101 to 8103. Small changes are medians of 15.

| | First version | 0.7.0 | 0.8.0 |
|---|---|---|---|
| Import, s | 7.03, 6.55, 6.08 | 4.38, 4.20, 3.80 | 4.77, 4.60, 4.88 |
| Copy, s | 3.87, 3.51, 3.26 | 1.73, 1.77, 1.58 | 1.64, 1.69, 1.66 |
| Publish, ms | 364, 331, 329 | 121, 110, 103 | 108, 108, 123 |
| By scanning, ms | 500, 514, 468 | 511, 442, 439 | 465, 407, 505 |
| Update, ms | 9.5, 7.5, 7.9 | 11.1, 8.5, 8.2 | 8.9, 9.2, 9.8 |
| Its kB beyond the payload | 32, 35, 32 | 9, 12, 9 | 9, 13, 9 |
| A `mirror --once` that frees, ms | 44, 39, 36 | 57, 47, 46 | 46, 44, 51 |
| The freeing alone, ms | | 3.4, 3.6, 2.5 | 2.7, 3.4, 3.6 |
| Restart, ms: mirror | 65, 57, 56 | 42, 32, 32 | 34, 32, 37 |
| Origin | 805, 802, 774 | 55, 50, 51 | 49, 59, 61 |
| Peak MiB: import | 593, 584, 606 | 670, 665, 654 | 682, 671, 663 |
| Copy | 114, 109, 115 | 163, 166, 164 | 165, 168, 163 |
| Origin | 337, 341, 328 | 307, 323, 317 | 350, 334, 340 |
| Serving mirror | 52, 53, 53 | 62, 62, 63 | 65, 65, 65 |

### 2 million files

The first set is `c072af21`, with seeds 8111 to 8113 and medians of 15. The second has the fix below, with seeds 8131 to 8133 and medians of nine. For lack of time the first version ran only in its last round.

| | First set: 0.7.0 | 0.8.0 | Second set: 0.7.0 | 0.8.0 | First version |
|---|---|---|---|---|---|
| Import, s | 33.3, 33.7, 33.9 | **41.7, 45.1, 45.8** | 35.9, 33.6, 33.8 | 40.5, 38.4, 38.2 | 50.7 |
| Copy, s | 12.6, 15.1, 13.9 | 12.3, 15.4, 14.9 | 16.8, 15.1, 15.4 | 13.7, 15.0, 13.6 | 31.3 |
| Publish, ms | 109, 118, 125 | 103, 130, 126 | 122, 116, 121 | 119, 117, 120 | 317 |
| By scanning, s | 2.89, 3.20, 3.30 | 2.98, 3.62, 3.39 | 3.88, 2.99, 3.20 | 3.18, 2.98, 3.14 | 3.21 |
| Update, ms | 9.0, 9.9, 11.8 | 9.0, 10.6, 11.3 | 11.5, 10.3, 11.3 | 11.5, 11.4, 9.3 | 9.4 |
| Its kB beyond the payload | 16, 12, 10 | 16, 12, 10 | 12, 10, 17 | 12, 11, 17 | 45 |
| A `mirror --once` that frees, ms | 49, 60, 62 | 48, 59, 62 | 65, 54, 57 | 54, 57, 54 | 52 |
| The freeing alone, ms | 3.0, 3.5, 4.2 | 3.0, 3.6, 4.1 | 4.3, 3.8, 4.0 | 3.6, 4.1, 3.6 | |
| Restart, ms: mirror | 46, 53, 55 | 54, 62, 55 | 62, 59, 60 | 55, 55, 58 | 52 |
| Origin | 59, 58, 60 | 66, 72, 65 | 63, 64, 61 | 48, 59, 75 | 46 |
| 25 files at 100 ms, ms | 355, 355, 351 | 351, 354, 356 | | | |
| Peak MiB: import | 737, 737, 737 | 739, 739, 740 | 737, 739, 738 | 740, 741, 739 | 682 |
| Copy | 175, 177, 178 | 179, 179, 179 | 176, 175, 176 | 179, 180, 178 | 124 |
| Origin | 429, 420, 412 | 472, 477, 503 | 422, 414, 423 | 473, 468, 494 | 709 |
| Serving mirror | 72, 70, 73 | 74, 74, 75 | 68, 65, 67 | 70, 70, 67 | 59 |
| The VM's wait for its host, s | 2, 4, 7 | 1, 26, 6 | 50, 8, 7 | 7, 7, 6 | |

| Peers, in the second set | Import, s | Copy, s | Publish, s | Scan, s | Update, ms | Its kB beyond the payload |
|---|---|---|---|---|---|---|
| 17 rsyncs | | 9.15, 8.23, 7.93 | | 10.9, 10.4, 10.6 | 190, 187, 191 | 12, 15, 17 |
| One rsync | | 87 | | | 181 | 12 |
| OSTree | 73.1 | | 1.04 | | | |

**Two figures are far worse than 0.4.0's, in 0.7.0 as well.** That release imported in 18.5 s and scanned in 0.90 s, on a VM where OSTree and `find` took what they take here. It was not run again, and the loss was not traced.
So the targets for the import and the scan, which were printed as met, are missed.

### The import had slipped by a third

Its CPU was the same as before, so the loss was serial. A profile of the origin, with 600,000 files, had two new walks through the whole new tree, one after the other and each on one core.
Most of either was loading nodes: a look-up in the index, a read, a zstd frame and a hash for each folder.

| Share of the origin's CPU that is on that one core, % | Before | After |
|---|---|---|
| The index check finds indexes and symlinks | 9.5 | 2.7 |
| Of which, resolving each new symlink a second time | 2.7 | 0 |
| The record lists the changed paths | 7.5 | 3.9 |

`manifest.ParallelDiff` now gives both the same changes in the same order, but compares small folders in batches on other cores. A folder's entry says how many are beneath it, so a batch's memory is known before it starts.
With the symlinks resolved once, that took the import from 34% slower than 0.7.0 to 14%. The two changes were timed only together; the table says what each took off the serial path.

| Not built | Why |
|---|---|
| Run the two walks side by side | It could save only the shorter one, and the list would be written for publishes that the check then refuses. |
| Take the paths from the request, with no walk | The check looks only at trees on purpose, since a copy, a revert or a landing changes paths that no request names. |

What is left is escaping and writing 2 million paths, and resolving each symlink once.
On fewer cores, or with smaller files, that is more of the whole: the next section's import is still 46% slower.

## Growth

The rows of this section and the next two ran side by side on one VM, each on its own cores, for 11.5 minutes. That was not enough for every third run. The build was `9d858a87`, and the seeds 8141 to 8143.

Files average 100 bytes, and come as a tar stream. Each run had eight cores, and small changes are medians of 21.

| | 200,000 files: 0.7.0 | 0.8.0 | 2 million: 0.7.0 | 0.8.0 | 20 million: 0.7.0 | 0.8.0 |
|---|---|---|---|---|---|---|
| Import, s | 2.38, 2.08, 2.52 | **3.17, 2.96, 3.09** | 20.7, 20.1, 22.4 | **30.2, 30.7, 28.3** | 258 | **365** |
| Copy, s | 1.55, 1.03, 1.49 | 1.13, 1.37, 1.14 | 12.7, 12.6, 12.6 | **10.8, 16.2, 15.1** | Failed | Failed |
| Publish, ms | 45, 33, 46 | 49, 41, 40 | 56, 51, 41 | 50, 56, 52 | | |
| Update, ms | 7.7, 6.2, 10.1 | 9.6, 8.1, 7.3 | 11.1, 11.0, 8.3 | 8.3, 10.5, 9.6 | | |
| A `mirror --once` that frees, ms | 52, 40, 57 | 56, 49, 42 | 57, 62, 53 | 45, 54, 54 | | |
| The freeing alone, ms | 3.1, 2.5, 3.1 | 3.5, 2.9, 2.5 | 3.4, 3.9, 3.3 | 2.5, 3.0, 3.3 | | |
| Restart, ms: mirror | 44, 43, 63 | 67, 54, 49 | 55, 44, 46 | 47, 43, 42 | | |
| Origin | 49, 45, 58 | 59, 53, 52 | 58, 58, 46 | 52, 57, 56 | | |
| Peak MiB: origin | 283, 291, 290 | 272, 274, 274 | 358, 336, 348 | **405, 426, 431** | | |
| Copying mirror | 141, 141, 136 | 139, 140, 141 | 175, 174, 175 | 179, 179, 177 | | |
| Serving mirror | 56, 59, 57 | 59, 61, 62 | 68, 66, 64 | 70, 68, 69 | | |

The first step is within the rule. The second can't be shown, since [the copy timed out](bugs/first-copy-of-a-huge-import-times-out.md) in both releases.
The origin's peak at 2 million is 22% above 0.7.0's. The index check keeps about 250 bytes for each symlink, and a name for each changed path, which probably explains it.
The copy's median is 20% slower here, with runs on both sides of 0.7.0's, and 11% faster on the stand-in. The mirror's restart at 200,000 files is the same kind of case. Neither was traced.

[`versions.py`](experiments/releases/versions.py) had two cores for each run. It was set for 576 and 5,760 versions, but the publisher fell behind its schedule, so fewer were kept. The second long run of each release was cut off.

| | 0.7.0 | | 0.8.0 | |
|---|---|---|---|---|
| Versions retained | 445, 497 | 4,578 | 453, 480 | 4,664 |
| Publish, ms | 48, 40 | 46 | 48, 45 | 43 |
| Update, ms | 1.7, 1.4 | 1.5 | 1.7, 1.6 | 1.4 |
| CPU for a version, with freeing one, ms: origin | 14.3, 11.2 | 14.8 | 14.9, 13.1 | 12.7 |
| Mirror | 6.7, 4.8 | 5.5 | 6.4, 6.4 | 5.5 |
| Peak MiB: origin | 106, 108 | 249 | 120, 101 | 165 |
| Mirror | 89, 84 | 172 | 94, 92 | 179 |
| Restart, ms: origin | 77, 86 | **315** | 100, 58 | **310** |
| Mirror | 56, 52 | **205** | 59, 43 | **191** |

A restart grows about fourfold in both releases, where the rule allows a half. [Earlier work](retained-versions.md#what-is-left) found that a start parses every root.

## Bytes for an edit

Four cores, and a link of 100 Mbit/s. Each figure is the median of three edits. The third run was cut off for 0.7.0, and before 0.8.0's last two rows.

| Row | kB: 0.7.0 | 0.8.0 | Acknowledged, ms: 0.7.0 | 0.8.0 | Served after that, ms: 0.7.0 | 0.8.0 |
|---|---|---|---|---|---|---|
| `plain` | 29, 25 | 30, 25, 22 | 157, 122 | 163, 150, 168 | 0.6, 0.4 | 0.6, 0.5, 0.4 |
| `gzip` | 17, 18 | 18, 18, 20 | 413, 392 | **642, 666, 627** | 341, 290 | 222, 189, 216 |
| `pigz` | 19, 19 | 19, 20, 21 | 386, 412 | **667, 638, 548** | 322, 287 | 212, 165, 196 |
| `go` | 51, 49 | 50, 49, 59 | 368, 367 | **587, 614, 538** | 302, 271 | 205, 174, 192 |
| `rsyncable` | 16, 16 | 16, 16, 16 | 452, 473 | **811, 746, 674** | 118, 88 | 74, 72, 74 |
| `sqlite` | 18, 20 | 18, 20, 17 | 270, 304 | 304, 261, 262 | 199, 238 | 171, 156, 105 |
| `rebuilt` | 928, 929 | 928, 929 | 726, 802 | 607, 685 | 908, 966 | **1,060, 1,190** |
| `new-names` | 946, 944 | 946, 946 | 704, 580 | 772, 700 | 1,010, 906 | **1,300, 1,260** |

The bytes are the same. A gzipped index is acknowledged a quarter of a second later, since the origin now reads all 50 MB of it to check what it names. That keeps a broken index from every user, so we accept it.
The last two rows are served 0.2 to 0.3 s later, which was not traced.

**An earlier run lost its patches.** On two busy cores, `634be6e4` sent about 8 MB for most `go`, `pigz` and `libdeflate` edits, where 0.7.0 sent a whole file once in about 30 edits. There a patch took as long to make as the file took to fetch, so the mirror gave up.
Decoding was then made twice as fast, and patches are made on every core. On two cores those three rows were then back to 55, 19 and 35 kB. A `new-names` edit had also gone whole on two busy cores, and was run again only on the four quiet ones above.

## Downloads

The server had two cores, and the clients six. Each load ran for 2 s. The other rows shared the VM's memory and caches, which probably explains why nginx too is up to half as dear as when it ran nearly alone. The first run of each came earlier, on another VM, with `cc2cbd97`.

| CPU s/GB, with nginx's in the same run | 0.7.0 | 0.8.0 |
|---|---|---|
| `small` | 34 (11); 55 (17), 48 (16), 36 (12) | 34 (11); 63 (20), 42 (16), 52 (14) |
| `packages` | 0.54 (0.40); 0.95 (0.50), 0.84 (0.48), 0.67 (0.50) | 0.69 (0.41); 0.93 (0.56), 0.87 (0.59), 0.60 (0.52) |
| `iso` | 0.47 (0.35); 0.77 (0.43), 0.64 (0.40), 0.76 (0.42) | 0.63 (0.37); 0.83 (0.52), 0.74 (0.55), 0.49 (0.40) |
| `ranges` | 31 (4.8); 33 (6.0), 38 (5.5), 37 (5.0) | 31 (4.7); 32 (6.4), 31 (5.8), 32 (4.8) |
| `indexes` | 0.53 (0.39); 0.67 (0.50), 0.83 (0.55), 0.61 (0.52) | 0.66 (0.39); 0.78 (0.53), 0.87 (0.58), 0.67 (0.52) |
| `slow` | 0.81 (0.13); 1.11 (0.16), 0.95 (0.17), 1.04 (0.25) | 0.81 (0.15); 1.01 (0.16), 1.12 (0.22), 0.91 (0.19) |
| `packages/tls` | 1.20 (1.25); 1.82 (1.97), 1.64 (1.65), 1.60 (1.42) | 1.09 (1.28); 1.42 (1.86), 1.49 (1.66), 1.43 (1.40) |
| `packages/proxy` | 2.37 (1.26); 3.17 (1.75), 2.54 (1.44), 2.56 (1.46) | 2.11 (1.30); 2.52 (1.34), 2.60 (1.72), 2.36 (1.35) |
| `crowd` | 1.10 (0.20); 1.44 (0.30), 1.40 (0.35), 1.42 (0.27) | 1.00 (0.18); 1.48 (0.27), 1.36 (0.38), 1.24 (0.24) |

The first pair suggested that large files had slipped by a quarter. The three later pairs don't bear that out, against nginx in the same run. No request failed.

Whole sessions were timed by [`sessions.sh`](experiments/releases/sessions.sh). The third run of 0.8.0 was cut off.

| Sessions a second, with nginx's | 0.7.0 | 0.8.0 |
|---|---|---|
| `verified` | 2,619, 3,063, 3,042 | 3,450, 3,771 |
| `unchanged` | 2,467 (4,551), 2,055 (5,013), 2,647 (4,864) | 2,161 (4,856), 2,507 (3,918) |
| `catalog` | 242 (552), 229 (473), 293 (478) | 253 (468), 291 (370) |
| `index` | 84 (204), 98 (180), 89 (184) | 76 (179), 85 (157) |

## The fleet

The Internet fleet's three variations ran side by side, on 10 or 11 cores each, with Reno. The standard fleet then had the whole VM. The first figure in each cell is from `cc2cbd97` on another VM, with 20 and 8 publishes.
The three after it are from `1eacfe32`, with 15 and 5 publishes and seeds 8151 to 8153. No session failed in any.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| The Internet fleet: p50, s | 1.08; 1.11, 1.08, 1.08 | 1.05; 1.04, 1.02, 1.01 |
| p99 | 1.50; 1.59, 1.55, 1.48 | 1.23; 1.25, 1.22, 1.18 |
| p99 with `--loss 4` | 7.94; 2.36, 2.55, 2.19 | 1.69; 1.75, 1.66, 1.71 |
| p99 with `--busy` | 2.54; 2.66, 1.68, 2.61 | 1.73; 1.56, 1.63, 1.69 |
| The origin's copies | 3.1; 3.1, 3.1, 3.1 | **4.0; 4.0, 4.0, 4.0** |
| Copies that a fast mirror receives | 1.04; 1.05, 1.04, 1.04 | **1.28; 1.26, 1.27, 1.26** |
| CPU a publish, ms: gigabit relay | 240; 221, 223, 235 | **351; 332, 318, 309** |
| Leaf | 115; 111, 104, 114 | **195; 187, 172, 178** |
| Peak MiB: gigabit relay | 101; 87, 100, 92 | **190; 160, 151, 169** |
| Origin node | 139; 130, 129, 125 | **240; 190, 194, 189** |
| Packets that the lab delivered over 10 ms late, % | 3; 1, 2, 2 | 16; 15, 12, 13 |
| The standard fleet of 600: p50, s | 2.07; 1.87, 1.94, 1.99 | **2.82; 3.32, 3.18, 3.35** |
| p99 | 2.28; 2.05, 2.20, 2.14 | **4.05; 3.89, 3.88, 4.23** |
| The origin's copies | 3.7; 3.4, 3.5, 3.4 | **5.3; 4.5, 5.5, 4.9** |
| Its copies in the cold start | 7.6; 7.1, 7.7, 8.1 | 8.1; 7.9, 7.5, 5.0 |
| CPU a publish, ms: gigabit relay | 218; 213, 221, 223 | **347; 401, 383, 394** |
| Leaf | 97; 88, 94, 95 | **145; 160, 158, 156** |
| Cores busy, on average | 16; 17, 16, 16 | 21; 26, 26, 25 |

The push takes a fifth to two fifths off the tail on lossy paths, and costs half as much CPU and memory again, or more. The standard fleet is bound by CPU, so there it is 80% slower, which is far past the 15%.
[A profile](pushed-mirror-cost.md) found nothing cheap to gain. We keep it since [600 real mirrors](where-the-time-goes.md) gain.

The first version can't keep that schedule, so it had five publishes 8 s apart on the Internet fleet, in three runs side by side. Its p50 was 4.5, 6.6 and 5.7 s, and 10, 7 and 6 of the 85 pairs were still unserved when the runs ended,
two of them at a limit of 90 s. The origin sent 20 copies. It was not run with more loss, with busy hosts or with 600 mirrors, where [it once took 85 s](baseline.md#the-fleet), nor for growth, edits or downloads.
