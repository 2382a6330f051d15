# Speed with one origin and one mirror

The figures are in [Performance](../docs/performance.md). This is how they were taken, what changed, and what is known of each miss.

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
and copying in 28 s. That is **quicker** than today's 54 to 57 s and 37 s. It ran last, on memory that the VM had already touched, and today's
ran early, when `dd` into tmpfs made only 529 MB/s. That may be all of it: the runs below found no loss, but none of them held the full 20 GB.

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

## The misses
- **Cold copy, 2.5 times rsync.** rsync took 93 s here, not the 287 s that the target was set from, with `--inplace` on an idle machine. Five times would be 19 s,
  and one `dd` needs 38 s. The copy was not profiled again.
- **Import against OSTree in shards.** Seventeen commits side by side use the cores well, and give no single version. Of our CPU at 200,000 files,
  zstd took 26% and SHA-256 15%. The last third of the time comes after the uploads, while the origin builds the tree and hashes each chunked file again. Doing
  that as files arrive is the next thing to try, and then a faster zstd level for small objects.
- **Small publish.** Without the 32 MB index it takes 35 ms, and with it 170 to 200. The index is cut and hashed twice over by the publisher, and
  then decoded and hashed twice over by the origin. Those are checks that stock tools rely on.
- **Scan.** It needs one `lstat` for each file, as `find` does. The peer's figure leaves out comparing, reading and publishing.
- **Bytes of an update.** Four edited lines cost four chunks, 34 kB ([chunk size](chunk-size.md)), and the manifests 27 kB ([shape](manifest-shape.md)),
  less what compression saves. rsync's blocks are finer. A delta codec would close the gap, and records have a byte for one.
- **Small files.** The ratio to nginx falls with the tree: 0.55 at 200,000 files and 0.38 at 2 million. The verified cache holds some 10,000 files, and a
  miss costs an index read, a pack read and a zstd frame ([HTTP reader](http-reader.md)). nginx has the kernel's unbounded cache.
  At 2 million tiny files a profile had 25% of the mirror's CPU in loading manifest nodes, whose cache is 16 MiB, 10% in reading files, and 30% in the `write`.
  A larger node cache is untried: the mirror already peaks at 126 MiB there, under a heap limit of 165.
- **25 files at 100 ms.** Four exchanges, but 6.2 round trips at 10,000 files and 7.4 at 2 million. The rest is TCP's slow start, under the lookup's reply.
  A trace at 40,000 files showed one connection, and no request for keys or mirrors: start-up 18 ms, connect 108, `/head` 107, `/lookup` **312** for 52 kB,
  and `/objects` 123 for 22 kB. Medians of nine from `slipway-lab bench import copy far-get --files 40000 --seed 7`, with BBR unless said:

  | `b717506` | Off | `baseline` | Reno | `initcwnd 100` on the mirror's route |
  |---|---|---|---|---|
  | 663 ms | 668 | 675 | 638 | **441** |

  A delaying proxy hides this, since it ends each connection nearby. The cost is still ours, because the proof is over twice the size of the files. Smaller
  nodes ([shape](manifest-shape.md)) would cut it, and so might splitting a lookup over several connections. Neither was tried here.
- **Cold copy at 300 ms.** Sampled each second on a 2 GB copy at 1 Gbit/s, the first 8 s brought almost nothing, the middle ran at 650 to 1,000 Mbit/s with a
  dip to 150, and the last 3 s were a tail. The busy connections retransmitted about a fifth of their bytes: 48 BBR flows overrun the lab's 50 ms queue.
  [Transfer](transfer.md) got 89% once under way, through a queue of 300 ms. Headers alone cap the figure at 96.5%. Fewer, longer requests are untried.
- **Freeing at 20 million.** The lab can time only a whole `mirror --once`, which opens and closes the store. The collector alone took 0.7 and 1.0 ms at the
  two smaller sizes ([collector](collector.md)).
- **Sessions.** The mirror spends 2.5 ms on one. The rest is the client verifying 32 MB from its cache, which it must, since nothing in that cache is trusted.
- **A renamed folder** costs as much as changing every file in it: the publisher reads them again, and every entry gets a new stamp.

## A wrong figure
The first quiet run said that an update moved 19 MB. A count for each update showed 100 MB in the first three and the usual amount after: the mirror
had joined the fleet and was measuring its link. The benchmark's mirror now stays out of the fleet. The 100 MB are real for a member on a very fast link.
