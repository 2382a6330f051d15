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
