# What grows with the number of retained versions

The rule is that from 576 versions to 5,760 a small publish and a restart may cost half as much again, and memory may not double.

## Method

Three nodes on loopback and tmpfs, each with `GOMAXPROCS=2`, on a shared and busy machine. Four publishers change one small file each time, in a tree of
1,000 files. At each size a follower is killed five times and timed until it serves the head (the median is given), and then once more with an empty disk.
Memory is the leader's peak. Each row is one run; the same build's restart ranged from 0.23 to 0.78 s at the larger size, with the machine's load and the store's last checkpoint.

| At 576 and 5,760 versions | Restart (s) | Its CPU (s) | From an empty disk (s) | Leader (MiB) | Leader's CPU a publish (ms) |
|---|---|---|---|---|---|
| 0.3.0 | 0.21, 1.87 | 0.27, 2.16 | 1.5, 11.4 | 60, 218 | 8.2, 13.0 |
| Lists compared in place; history fetched side by side | 0.13, 0.29 | 0.17, 0.35 | 1.6, 3.7 | 61, 208 | 8.1, 9.0 |
| No reconciling in a replay; roots shared; replaced nodes leave the cache | 0.13, 0.23 | 0.16, 0.27 | 1.2, 4.2 | 53, 157 | 8.5, 10.0 |
| Freed nodes leave it too | 0.18, 0.20 | 0.12, 0.22 | 1.8, 3.6 | 50, 111 | 8.9, 8.1 |
| With the permanent record | 0.15, 0.28 | 0.18, 0.29 | 2.6, 3.5 | 59, 224 | |
| The record has its own small cache; versions share requests | 0.15, 0.25 | 0.19, 0.28 | 2.7, 1.9 | 59, 145 | |
| A snapshot's roots are encoded one at a time (two runs) | 0.15, 0.38 | 0.19, 0.47 | 1.8 to 2.0, 1.5 | 53 to 57, 118 to 122 | |

## What it was

- **Restart.** Each replayed entry copied every root and built two maps of them, and up to 1,024 entries are replayed. Now two sorted lists are walked in step.
- **Rejoining.** Each version was fetched after the last, and cost several syncs. Now 16 runs of versions are fetched side by side, with one batch of pins and one of versions.
  The first version of each run is fetched beforehand, or a large file that lived through several runs would be fetched by each.
- **Memory.** We expected the roots, which are held three times. They are about 15 MB. Most was the store's cache of manifest nodes, filling its 48 MB with nodes that a
  later version had replaced, or that belonged to a draft which lost a race. The garbage collector then doubles it. That part follows the number of publishes, and not what is retained.
- **Memory again.** Writing the permanent record compares versions that the cache has already dropped, and put 44 MB of them back for good. Only a heap profile showed it; no test did.
  Then `json.Marshal` held 14 MB to make a snapshot of 3.
- **Rejoining again.** It still made a request for each level of each version. `transfer.Gather` asks for a level of 64 versions at once, which took the CPU at 5,760 from 5.6 s to 3.0.
  At 576 there is no snapshot yet, so the node fetches the log an entry at a time, and that is now the slower case.

## What is left

Memory grows 2.2 times and a restart's CPU 1.5 to 2.5 times on this tiny tree, so both **miss** the rule. With changes spread over a tree of 200,000 files the miss is
wider: 85 and 239 MiB, and restarts of 0.11 and 0.26 s (0.29 and 0.55 s in a busier run). There the cache fills with nodes that are still current, which is its job, and it stops at its limit.

A start still reads and parses every root, at about 20 µs a version, and
each takes about 3 kB in the state, the catalog and the log's snapshot. Ending that means keeping roots on disk and out of snapshots, which is a new snapshot format that a
0.3.0 node could not be sent. Rejoining must copy every version, so it can't be flat; it takes about 0.3 ms for each.
