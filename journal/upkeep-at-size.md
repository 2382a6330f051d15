# Upkeep at 25 TB

The scrub would have checked 25 TB once in 14 months, a lost index needed every byte read, and nothing said how far a recount or a first copy had come.
Backups and replaced nodes were thought to be slow too, since one backup of the large test store had not ended in 12 minutes. Nothing here was run at 25 TB.

## Measured

`experiments/scale/all.sh`, on an idle machine with 32 AMD EPYC cores: three nodes on eight of them, over loopback, with their packs put out of the page cache, beside five fixes a second.
Each range is of three runs, alternating with the code before these changes. The plain copy is `cat` into `dd`, with one sync, on the same disk.

| | 1 GB in files of 1.25 MB | 200,000 files of 1 kB | Slowest fix |
|---|---|---|---|
| A plain copy | 434 to 497 MB/s | 375 to 441 MB/s | 0.36 s |
| A first backup | 909 to 968 MB/s | 94 to 108 MB/s | 0.24 s |
| A replaced node | 769 to 853 MB/s | 112 to 116 MB/s | 0.23 s |
| A pack lost on the leader: recount and repair | | 1.7 to 2.2 s | 0.09, 0.09 and 0.57 s; before, 1.9 to 2.1 s |

The guess about backups and replaced nodes was wrong, and neither was changed: both were as fast before. With files of 1 kB they are bound by the CPU, at about 100,000 files a second, which is a quarter of that disk's pace, and about a gigabit link's.
The host of that disk may have cached what its guest had dropped.

## The scrub

A fixed higher rate would waste a small mirror's disk, and a fixed share of the disk's time would give no deadline. So the pause after each 4 MiB is worked out from the store's size and the time that the read took.
A pass aims for 20 days. If reads are slow, as when readers fill the disk, the scrub falls back to a fifth of the disk's time, down to the pace of 28 days. The kernel's idle class was not used: few schedulers heed it, and those can starve it for good.
The test works these paces out; no pass of that length was run.

## A lost index

| Option | For | Against |
|---|---|---|
| Read only the frames' headers | No new file | A seek for each object, which on a spinning disk is slower than reading it |
| A table at the end of each pack | Goes wherever the pack goes | None for older packs, or those open at a crash; the writer must hold each open pack's table |
| A second copy of the index | Has the counts too | Doubles its writes, and shares its faults |
| **A summary beside each finished pack, made in the background** | Covers old packs, and costs a publish nothing | Reads each new pack once more |

Only the last was built. With 1.5 GB in files of 1.25 MB the summaries took 648 kB. A start without its index read 189 MB in place of 1,654, and took 0.6 to 0.8 s in place of 1.4 to 1.9, in three alternating runs on three busy cores.
It still reads two frames of each pack, the manifest nodes, and each second copy, since the later of two may be the rotten one.

A first draft deleted the summaries when the store was full. A mirror near its limit would then have read all its packs again each time that it had room. They are kept, and bounded at 1%.

## A recount

Writes wait for a recount, and a leader used to notice only after 2 s. Its store now warns it first, and it gives up the lead before anything waits. A fix then pays at most for the change of leader, which once took 0.57 s.
The recount itself is as slow as it was, and is bound by the CPU and not the disk. A mirror, a lone node, and every node at once when a taken-down file is restored, still wait for it.
