# Many packs, objects and versions

## The problem
Each checkpoint wrote every pack and every counted tree as JSON, and each new pack copied the table of packs. A first copy's cost so grew with the square of
the store. Each collection asked of every tree whether it was still held. Each version was in memory three times.

## Packs and trees
| Option | |
|---|---|
| Larger packs | Taken, up to 1 GiB: 25 TB is about 33,000 packs and not 190,000. Alone it only divides the square, and a takedown rewrites whole packs. |
| A base file, and the changes since in each checkpoint | The cost grows with the power 1.5. |
| A log of changes | Another file, and another sync. |
| **Changed rows in the index's runs** | Chosen. They are written and merged with the entries. |

A checkpoint still compares each pack's state with the saved one, in memory. That is a square too, but under 1 ms at 25,000 packs: about two minutes in a copy
of 25 TB that takes two days. A collection also looks at each pack.

Runs of over 2 million entries had no filter, so each new object cost a read of each. Their filters are now on the disk, and take 300 MB of page cache at 25 TB.

    go test ./internal/store -run '^$' -bench Growth -benchtime 1x -files 25000000 -file-bytes 16

One run in tmpfs, on three shared cores. 25 million files in 25 TB have about 190 million objects. This has the files and nearly the packs, but **a seventh of
the objects**, no chunk lists and none of the bytes. The last column is extrapolated.

| | 1.1 million objects | 27.6 million, 25,211 packs | 190 million |
|---|---|---|---|
| Filling it, by fifths | 1.8 s each | 70, 81, 91, 85, 70 s | About an hour of one core |
| A small commit; its reads | 1.5 ms; 45 | 1.5 ms; 45 | The same |
| Checkpoint | 0.3 ms | 0.9 ms | 1.2 ms |
| Idle collection | 0.06 ms | 14 ms | 20 ms |
| Restart | 5 ms | 142 ms | 0.3 s |
| Takedown | 1.2 s | 19 s | 3 minutes |
| Heap; index on disk | 7 MiB; 114 MB | 18 MiB; 1.6 GB | 45 MiB; 11 to 22 GB |

Compaction and defragmentation look up each object that they move. With an index that large on a spinning disk, each is a seek. That was not measured.

The first run of this benchmark took three minutes to restart, which was [a bug](bugs/given-up-write-survives-takedown.md).

## 170,000 versions
A root now stays in the catalog, and is parsed when it is used. The catalog compresses its idle pages in memory. Leaving the notes on the disk would have saved about 30 MB more,
but a read of a root could then fail, and so could the rewrite that follows a failed write. A mirror's retention ledger, which would have been 16 MB of JSON each minute, is saved by pages.

    go test ./internal/store -run '^$' -bench Versions -benchtime 1x

| The store alone, one run each | Before | After |
|---|---|---|
| Heap | 241 MiB | 74 MiB |
| Restart; the first commit after it | 5.4 s; 1.5 s | 1.8 s; 0.9 s |
| Checkpoint | 312 ms | 1 ms |
| Expiring 60 | 195 ms | 15 ms |
| Idle collection | 63 ms | 5 ms |

The restart is mostly the catalog's base64 and the compression. The first commit rewrites the catalog.

## A first copy
Go's map was about a seventh of a first copy's CPU, much of it under the store's lock. A table of our own took `BenchmarkLife`'s puts of 500,000 files from 2.05 to 2.11 s down
to 1.60 to 1.78, and its seal from 1.98 to 2.00 down to 1.57 to 1.63.

That is far from enough to beat 17 rsyncs. On 32 quiet cores, with 500,000 files in 5 GB, they take 2.2 to 2.5 s:

| In turn with 4c8d500 | It | 4c8d500 |
|---|---|---|
| 34a1ac0, with this table and the new layout | 4.7, 5.0, 4.5 s | 5.9, 5.3, 5.5 s |
| de4f808, with stages and much else | 6.0, 6.5, 5.6 s | 5.8, 5.3, 4.8 s |

The loss between those two was not traced. A guess is that the origin marks the whole tree public at the mirror's first request. In a profile of 2 million small
files, the store's lock, the pool's lock, the walker and the prefetcher each had 2 to 5 s of work that only one core can do. All four would have to be split.
