# The collector

## The problem
A version expires every few minutes, or every second in a burst, and takes some dozens of objects out of millions with it. Freeing
must cost what expired, run beside uploads and transfers, and never take something that a writer has just been told is there.

## Counts against marking
**Reference counts.** Sealing a node adds one to each of its children; freeing it takes one away. A small version counts only the
children of its few new nodes. **Mark and sweep** keeps no counts: it walks every retained tree, then passes through the index.
`experiments/mark-and-sweep/collector.patch` does that in parallel, with 8 bytes of each ID as its mark and no care for concurrent writers.

One version of 42 changed files expires among 100 retained. Two threads, tmpfs, a heavily loaded 32-core EPYC; each pair ran together or back to back.

| | Counts, 200,000 files | Marking, 200,000 | Counts, 2 million | Marking, 2 million |
|---|---|---|---|---|
| Free a version | 0.7 ms | 273 ms | 1.0 ms | 3,281 ms |
| Memory for marks | none | 3.5 MiB | none | 40 MiB |
| Seal the first import | 0.9 s | 0.4 s | 10.2 s | 7.8 s |

Counts won. They cost a second index write for each object that is sealed long after it was put, and they must never be wrong.
The second cost is met by never logging them: they are saved only as a consistent snapshot, and redone from there. The tests recompute
every count from scratch after each random history and each crash.

## Finding garbage without a scan
An expired root is freed depth first, from a list in memory. The list is not saved. Each pack knows instead how many of its objects have
no reference, and a quiet pack with any is read once. That one rule finds abandoned uploads, abandoned targets and a cascade that a crash cut short.

## Leases
Each lease starts an epoch. `Put`, `Has` and `Whole` stamp the object with the current one, and nothing stamped since the oldest open lease
began is freed. The alternative was to stamp objects as they lose their last reference, which saves a write on each hit. But then each level of a
dying tree waits for the leases to turn over once more.

In 0.1.0 the root of an expired tree still waited for every older lease, in case its work had yet to ask for something in that tree. The origin always
has a lease open and renews it every few seconds, and collections were a second apart. So `slipway-lab slow disk` saw the disk over its limit after a huge
file expired, and one idle upload stopped all freeing for an hour. Now nothing waits, and an expiry starts a collection. One run of each, on a loaded machine:

| Worst disk over distinct bytes; limit 1.3 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before: origin, mirror | **1.46, 1.35** | 1.23, 1.08 | 1.25, 1.18 |
| After | 1.13, 1.10 | 1.11, 1.10 | 1.21, 1.13 |

Turning the leases over sooner was the other way, and would still have waited for the publish under way. What this one costs:
- A slow mirror may fetch again content that only an expired version had, if it expires before the walk or a survey has asked for it.
- The origin must compact its log as versions expire, since a laggard can no longer fetch their trees a moment later.
- Stamps made since the checkpoint don't survive a crash, and the wait had been hiding that. So a lease from before a restart still keeps every
  tree, unless the store is full: a transfer that is waiting for room would otherwise be waiting for itself.
- The model test said that a lease keeps what is let go. It now says that a lease keeps what was put, committed, pinned or found under it.

Two later rounds of those seeds had 1.08 to 1.16. One of them failed all the same, by retaining about 490 versions and not 576: its three runs shared three cores with
benchmarks, and the publisher fell behind. A version is marked expired before it is freed, so a sample can still fall between the two. That gap is now one collection long.

Leases are only an economy. `Seal` checks and counts a node's children in one step under the collector's lock, so a tree is whole or
reported missing. A test pauses the collector before each of its reads while the expiring content comes back.

## What grew with the store
The lab times a whole `mirror --once`, which took 37, 54 and 120 ms at 200,000, 2 million and 20 million files. None of the growth was the collector's. A
trace at 2 million showed one `fallocate` of 16 ms: each process allocated the reserve again, which is as large as the index, and tmpfs visits every page. The store
now reads the reserve's size when it opens. Opening also decoded each run's filter into a second copy, and now uses the bytes as read. What still grows is
that read, about 2 bytes an object up to a few million, and a `stat` for each pack. The mirror reports its clean-up's own time, as `free alone` in the lab.
At 2 million files on four busy cores the whole run went from 80 to 50 ms, of which 1.9 ms was clean-up. 20 million were not run again.

## Where counts fail
If a node is damaged when its version expires, no server may have it any more, and nothing says which objects it counted. At first it
simply stayed, which for a root would keep a whole tree for ever. Now the store waits half a minute for a repair and then counts
everything again. That is marking after all, with writers waiting, kept for the one case that needs it.

## How much waste to tolerate
Compaction rewrites the emptiest packs until dead bytes are within a share of the live ones. 20,000 files of about 10 kB, 40 of them changed in
each version with Zipf popularity, 576 of 3,000 versions retained. Disk includes the index, the catalog and the reserve.

    go test ./internal/store -run - -bench Churn -benchtime 1x

| Share | Worst disk / distinct bytes | All bytes written / bytes of files put |
|---|---|---|
| 5% | 1.10 | 4.7 |
| **10%** | **1.15** | **2.8** |
| 15% | 1.20 | 2.3 |
| 25% | 1.30 | 1.8 |

The limit is 1.3. The first choice was 15%, but a test store of 4 kB files passed the limit (1.31, catalog aside) once the reserve was counted; at 10% it is 1.27.
