# An update's reads

## The problem
With its index out of the page cache, a mirror made 1,355 reads for 10 MB in 20 folders of a million files: nine seconds on a spinning disk.
The update has 68 new directory nodes, and those have about 1,360 children that didn't change. Each was looked up by the transfer ("is it here?")
and counted by the seal. IDs are hashes, so no two lookups share a block. The expiry, two days later, read them all again.

## The floor
10 MB and three syncs are about 0.13 s. A mirror must also learn that it has the unchanged children. The least that proves it is the node that each new
one replaces: 60 nodes, at a read for its entry and one for its frame, are 0.8 s. Only memory can take that away.

## Options
| | Why not |
|---|---|
| Lock the index in memory | 295 MB at 400 GB and 11 GB at 25 TB, against a promise of 200 MiB. It needs a raised `RLIMIT_MEMLOCK`. |
| Eight bytes of each ID in memory | 38 MB and 1.5 GB. It answers the transfer, but the count must still be read to be changed. |
| Each entry names a parent, whose children are then cached, as deduplicating stores do | It needs no pairing and follows renames. But entries grow, compaction makes the hints stale, and old stores have none. |
| A new node counts its predecessor in place of the shared children | A chain for each folder that must be unpicked at each expiry, and every check of the counts changes. |
| **Compare with the predecessor, and write counts as deltas** | Chosen. Counts mean what they meant, so the tests' audit is unchanged. |

Only the last was built. The others were rejected by these sums.

## How it went
`overlap` pairs nodes from the top down, by name or by offset. What it records is timeless: "this object is beneath that tree". Whether that still proves
anything is decided in one place, under the lock: the tree is counted, the counts are exact, and the object isn't flagged.

A delta has other bits in the Bloom filter than an entry. Otherwise a reader of an old file would pay a seek for each run that has a delta for it.

| A modelled disk, 150 seeks a second, cold | Before | After |
|---|---|---|
| 10 MB in 20 folders, reads (this change alone, on a loop device) | 1,437, 1,355, 1,124 | 135, 132, 128 |
| The same in seconds, with [the new layout](disk-layout.md) | 8.9, 8.6, 9.7 | 1.35, 1.06, 1.05; 1.09, 1.06, 1.06; 1.50, 1.07, 1.13 |
| 300 small files | 58 s, 7,884 reads | 4.5 and 5.1 s, 700 and 758 reads |
| One small file | 0.73 s | 0.10 s |
| A start after a kill | 40 s, 5,650 reads | 0.25 s, 33 reads |

    sudo slipway-lab bench slow-update --files 1000000 --seed 7

The updates of 1.35 and 1.50 s, each the first after a restart, made 167 and 164 reads. 300 files change about 750 nodes, so I expected 1,500 reads. The kernel's read-ahead in the packs of nodes saves half.

The start is the work of a second change: a checkpoint follows a commit once a restart would repeat 300 reads. A kill in the moment between a large
commit and its checkpoint still repeats that commit's reads.

## What failed
- **Deltas were applied twice.** A remembered lookup says "the runs up to save N gave this". A merge that joined deltas from both sides of N broke that.
  The index's model test found it at its fourth case. Entries that replace each other had never cared.
- **A seal skipped a subtree that it later didn't trust.** After a recount the base was no longer counted, but that was noticed only once the walk had passed.
  Bases are now checked before the walk and again under the lock. Both of the store's model tests found it.
- **A count that is too low is no longer seen when it is lowered.** It is still checked if the entry is in memory. Otherwise the next change or the scrub finds it negative.
- **Reading 128 KiB around each node** (`experiments/disk-layout/node-neighbourhood.patch`). 300 files went from 5.1 to 2.9 s. But 10 MB took 146 to 182 reads
  against 125 to 130, and a package 47.6 ms against 44.7. One run each. The common cases won.

A renamed folder has no predecessor, and a change of more than some 30,000 children outruns the memory of the comparison. Both fall back to lookups.
