# Walking and diffing a tree on a distant server

## The problem
A Merkle tree is read parent first, so a plain walk waits a round trip for every node.
A test tree of 3,000 folders took 3,111 requests, one after another. The stand-in has
about 290,000 folders, which at 300 ms is a day.

## Options
1. **The server streams the subtree's nodes.** One round trip, but only a server that holds
   the whole version can answer, the reply has no bound, and resuming elsewhere needs a
   cursor. It also needs its own defence against a trickling server. Not built.
2. **The server sends a bounded subtree for each miss.** After a reply is cut off, every
   remaining sibling is a miss of its own, so the client needs a frontier anyway. Not built.
3. **The client keeps the frontier** (`internal/read/session/scout.go`), sorted in the order the
   walk will need it, and fetches the first 4,096 nodes at once by hash. Chosen: it needs
   nothing new on the wire, and inherits failover and racing from the pool.

| Walk | Plain | Scout |
|---|---|---|
| 3,000 folders, 2 ms added to each request | 3,111 requests, 8.4 s | 7 requests, 0.03 s |
| `ls -R`, 229,000 entries, 300 ms | not run | 5.0 s, 76 MB |
| `ls -R`, 2.3 million entries, 300 ms | not run | 29 s, 99 MB (3.1 s on loopback) |

Delay came from `experiments/delay-proxy`, which has no slow start. The machine was shared
and busy, and each figure is one run.

## Diffs
The scout follows both trees and drops a node that both offer at the same place. That alone
is not enough: when a folder gains a level, one tree's nodes arrive a round before the
other's, nothing matches, and both whole trees are fetched. So a node waits while the other
tree has an unread node over the same place. A test holds the bytes within a quarter of what
a plain diff fetches, for a taller folder and a moved one too.

## What it costs
A round trip for each level of depth, and 32 bytes upstream for each node. Rounds don't
overlap, which is most of the 29 s above; two in flight is the next thing to try.

## Walks that the client doesn't lead
`fs.WalkDir` and `fs.Glob` list one folder at a time, so no scout can run for them. Fetching beneath every listing, as the mount
does, would make a lone `ReadDir` of the top cost megabytes. So a session notices listings that follow each other in tree order,
and at each folder that it has to wait for fetches eight times as far ahead, never beyond the folder where the run began.

| At 100 ms, 300,000 files | Before | After | `Walk` |
|---|---|---|---|
| `fs.WalkDir` of 1,025 folders | stopped after 20 s | 1.5 s | |
| `fs.Glob` over 512 folders | stopped after 20 s | 0.9 s | |
| `fs.WalkDir` of 44,000 folders | not done in 20 s even on a near link | 13 s; 1.6 s near | 4.3 s |

The same survey found that concurrent `ReadAt` calls on one file took turns at its one window: sixteen ranges of a 3 GB file took
4.2 s. With a window for each place that is being read they take 0.64 s.

Left as they are: a chain of 60 folders takes 60 round trips, and holds up a whole `ls -R` for that long (10.8 s in all);
and `os.CopyFS` pays a round trip for each file, which `Download` doesn't.

## Downloads
Items are cut into batches of 1,024 files or 4 MiB, and 32 run at once, since one
connection carries about 4 MiB a round trip. Bytes go straight to their files. The stand-in
(2 million files, 20 GB) took 18 s and 351 MB into tmpfs on loopback; 200,000 files and
3.1 GB took 21 s at 300 ms. Creating and writing files is about half of the CPU.

Each folder is reached from the top, a name at a time, so that no symlink is followed. Doing so afresh for each was quadratic in depth:
20 chains of 900 folders took 26 s. With the nearest 16 kept open they take 3.2 s.

A temporary name sits beside its file. `O_TMPFILE` would leave nothing after a kill, but NFS
lacks it; a staging folder would make every rename cross directories, under one kernel lock.
