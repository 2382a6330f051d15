# Store layout and index

## The problem
A node holds about 3 million objects, with room for 30 million, in a process that may use 200 MiB. A first import or a cold
copy looks each object up three times (is it here, put it, count it), so at 10 µs a lookup the index alone takes 90 s of CPU.
A small commit is on the path of every publish at every hop. And a full disk must be an error, not the end of the process.

## What is the truth
The first plan was packs plus Pebble, with versions in Pebble and the rule "sync the pack, then commit the batch". Two
requirements undid it. A lost index must be rebuilt from the packs, so versions needed a home of their own: a third file and a
third sync. And Pebble treats a failed write of its log as fatal (`db.go`, "fatal commit error"), and schedules a failed flush
again at once (`compaction.go`).

If the index can be rebuilt from the packs and the catalog, it can be brought up to date from them. So it has no log. It is
checkpointed now and then; a start replays the packs from the checkpoint and seals what the catalog names. A commit is two syncs, a
failed index write is only a retry, and every restart after a crash runs the code that a rebuild runs.

It costs a restart up to 128 MiB of reading (256 under a bulk load), and it loses the "seen" marks made since the checkpoint. Those only spare a
writer from sending something twice: the seal decides what is whole.

## Pebble against sorted runs
Without its log, what is left for Pebble to do is keep sorted runs of fixed-size entries whose keys are already hashes. Both were built
behind the same table of changed entries. `experiments/pebble-index/index.patch` is the loser, with Bloom filters and no compression.

2 million files of 100 bytes, tmpfs, two threads. The three ran at the same moment on a 32-core EPYC whose load average was over 300,
so the times are long and the ratios are what counts.

    go test ./internal/store -run - -bench Life -benchtime 1x -cpu 2 -files 2000000 -file-bytes 100

| | Sorted runs | Pebble, 16 MiB cache | Pebble, 128 MiB cache |
|---|---|---|---|
| Has and Put, all files | 10.7 s | 59.7 s | 38.1 s |
| Seal | 14.3 s | 51.2 s | 49.9 s |
| Get, one random file | 8.6 µs | 15.4 µs | 14.3 µs |
| Small commit | 2.5 ms | 3.9 ms | 4.5 ms |
| Restart after a kill | 94 ms | 824 ms | 783 ms |
| Rebuild | 16 s | 77 s | 65 s |
| CPU, whole run | 83 s | 341 s | 283 s |
| Peak RSS | 116 MiB | 185 MiB | 479 MiB |

The runs won on every row (freeing a version took 1 to 2 ms with any of them), and are about 850 lines of ours. A lookup is a filter word for each run and one 2 kB read; the page
cache is the only cache. That read is now the largest part of a seal. Mapping the runs would save the system call, but would count as
resident memory and turn a cut file into a signal, so it was not tried. Pebble's `vfs` package stays in the tests, for its crashable file system.

## Growth
The same benchmark on ext4, at load averages of 25 to 50.

| Files, threads | 200,000 of 100 B, 2 | 2 million of 10 kB, 8 | 20 million of 100 B, 6 |
|---|---|---|---|
| Has and Put | 0.8 s | 15.9 s | 103 s |
| Seal | 0.8 s | 6.2 s | 93 s |
| Small commit | 2.2 ms | 2.4 ms | 2.8 ms |
| Free a version | 1.3 ms | 1.6 ms | 2.3 ms |
| Restart after a kill | 146 ms | 93 ms | 42 ms |
| Get, one random file | 4.4 µs | 21.8 µs | 13.8 µs |
| Verify | 0.7 s | 7.5 s | 86 s |
| Rebuild | 1.1 s | 44 s | 226 s |
| Peak RSS | 104 MiB | 131 MiB | 147 MiB |

Memory is flat because only runs of up to 2 million entries have a filter. The price is a read for each miss in the largest runs.
The rebuild is one thread, and is the slowest thing here.

## The cost of an object on one core
A mirror on one core spent 18 µs on each tiny file. A third of that was index lookups, mostly reads of runs, and a tenth the write for each object.

- **Writers gather.** A write for each object had been chosen so that a `Put` that has returned can't fail later. A `Writer` keeps that promise at its
  `Flush` instead, and writes each 64 kB. Relays pass on only what is written, so it also writes after 5 ms.
- **The index remembers 32,768 lookups** that had to read a run. A transfer asks after each node five times. Runs carry the number of their newest save, so
  a remembered answer is only ever incomplete, never wrong, and nothing has to invalidate it.
- **Write-back starts every 2 MiB.** It doesn't wait, since a waiting `sync_file_range` would use up the error that the next sync must see. Dirty pages are
  bounded as before, by the sync at each checkpoint, to under 400 MiB. [A slow disk](#a-slow-disk) later called for longer stretches.

The first two together gained nothing that could be seen on a noisy machine: 36 s before and 44 s after, with the seal still reading a run for most children. The
cause was in the [transfer](transfer.md#lanes-that-opened-themselves), whose sealer ran 130,000 objects behind, past the table. With that mended:

| `mirror --once` on one core, in turn, at a load average of 55 | 0.1.0, s of CPU | After |
|---|---|---|
| 200,000 files in 2 GB, to ext4 | 10.0, 10.0, 11.4 | 6.5, 7.9, 7.1 |
| 2 million tiny files, to tmpfs | 42.3, 40.4 | 22.7, 16.8 |

"After" also decodes each object into a borrowed buffer.

What is left for ordinary files is mostly the checks: zstd and SHA-256 took a third of the CPU before any of this. A table of our own in place of Go's map might
save a twentieth on tiny files, and was not tried. Past 2 million objects each miss still reads the largest runs.

## A slow disk
Limits in cgroup v1 are charged to the writing process, so they would miss write-back and the journal. `experiments/slowdisk` puts a model under a loop device instead: one head, no write
cache, a cost for each request that doesn't follow the last. The origin, the mirror and the publisher's state share one ext4 on it. Each figure is one run, at load averages of 60 to 110.

    slipway-lab bench floor import copy publish update cold-cache --files 200000 --seed 7 --disk DIR --tools slipway,rsync

| | 300 MB/s, 0.1 ms a seek | rsync | 150 MB/s, 6.7 ms | rsync |
|---|---|---|---|---|
| The stored 1.87 GB at that rate, s | 6.2 | | 12.5 | |
| First import, s | 9.2 | | 24.0 | |
| Cold copy, until it is on the disk, s | 7.5 | 28.6 | 22.1 | 141 |
| The same until it exits, s | 7.5 | 18.1 | 21.9 | 34.4 |
| Small publish, ms | 193 | | 403 | |
| Mirror update, ms | 16 | 299 | 52 | 410 |
| From a cold cache: restart, and a read, ms | 48, 1.1 | | 201, 21 | |

`dd` took 15.5 and 21.5 s in those runs, though the model's log shows it at the full rate while it wrote, so the first row is the fairer floor.

The one gap was bulk writing on the spinning disk, which spent about 40% of its time on 55 to 75 seeks a second: eight packs took turns in stretches of 2 MiB. In a bulk load they are now 16 MiB. One pair of
runs with `--stream` went from 24.6 to 19.5 s for the copy, and 22.3 to 21.1 s for the import. Small changes keep 2 MiB, since their sync waits for what is left. Some 45 seeks a second remain, probably
the syncs of checkpoints and of packs, which are small in so small a store. A small publish is five syncs on the origin and several on the publisher, and none can go.

## Smaller choices
- **Bulk loads write to up to eight packs**, since a file takes one writer at a time; small changes keep to one, and one sync.
- **Packs grow with the store.** At 4 MiB, the packs of a small, fast-changing tree die whole. At 128 MiB, 400 GB is about 3,300 files.
- **The catalog is lines of base64, each twice.** Finding the next record after damage is finding a newline, and no stored
  value can imitate one.
- **Leases and unpinning don't sync.** They would have doubled the syncs of a publish, and all that they can lose is unsynced too.

## What the fault tests found
The power is cut before each write of a short history, with none, half or all of the unsynced data kept; and writes fail one at a time,
on a file system where a failed sync loses its data for good, as on Linux.

- A failed sync of a new folder was forgotten: the retry saw the folder and went on. A power cut then took the whole store.
- The reserve had room for a pack but not for the catalog, so on a full disk nothing could expire.
- Only long-lived processes merged the index, so a mirror run from cron gained a run each time.
- A wrong guess: that index merges can wait while the disk is full. With 300-byte objects on a real 60 MB tmpfs, each deletion
  added an entry, until 9 MB of objects filled the disk. Now the reserve covers one merge, and it holds 47 MB round after round.

Twelve bugs were planted to test the tests (a sync left out, a pack deleted before its checkpoint, a lease ignored and so on). Two
got through at first: with a sync of the index missing, the store quietly rebuilt it. The test now fails on a rebuild.
