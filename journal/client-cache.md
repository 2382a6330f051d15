# The returning client's index

## The problem
Nine sessions in ten have an earlier copy of a 32 MB index that changed by a few lines. The
cache must be bounded, shared by processes that may be killed, and cheap for 2,000 chunks.

## Options
- **A file for each chunk:** 2,000 creations on first use, and a scan to enforce the bound.
- **The last copy of each file:** rewrites 32 MB in every session.
- **One sparse ring file with a hash table** (`internal/read/session/diskcache.go`). Chosen, and
  the only one built. The ring is its own bound. Every hit is checked against its hash, so it
  needs no sync, no recovery and no lock beyond moving the cursor. A hit that has grown old
  is written again, and one session may add only a third of the ring, so a large download
  can't push the index out.

## What was measured
Bytes sent by the server for a 32 MiB text index with three lines added:

| Client | Bytes |
|---|---|
| New | 12,591,766 |
| Chunks cached | 87,139 |
| Chunks and chunk-list nodes cached | 26,630 |
| The same, with nothing changed | 778 |

With only chunks cached, the list of chunks outweighed the changes. So the client remembers
which list nodes a path had, and names them in its lookup, for 32 bytes each and no extra
round trip. `cat` of the stand-in's index at 100 ms took 0.48 s after a small change: four
round trips and the hashing.

## Reading it back
A session took 39 ms, of which the mirror had 2.5. We guessed that the index was hashed twice. It wasn't: it was read into 32 MB
of fresh memory, with five system calls a chunk, on at most four cores. Now a chunk costs two calls, and runs of 512 KiB are read
and hashed just ahead of the reader, eight at a time, into buffers that go round. Only the chunks that must be fetched are asked for far ahead.

| On a busy VM, in turns | Before | After |
|---|---|---|
| Pin and read an unchanged index on four cores: median | 29, 33 ms | 18, 20 ms |
| Its CPU time | 65, 74 ms | 44, 52 ms |
| `slipway-lab bench sessions --files 200000`, 22 a second: median | 40, 41 ms | 25, 21, 23 ms |
| Its p99 | 78, 72 ms | 96, 36, 49 ms |

The p99s follow the machine's other load, which was 35 to 90 on 32 cores. Of the CPU that is left, SHA-256 has 43% and copying from
the page cache 31%. Mapping the file would save the copy, but another process could then change a chunk between its hash and its use.

Real clients still give out long before the mirror, so the lab now replays their requests. On two cores the mirror then carried
6,100, 7,300 and 4,000 sessions a second, at 0.3 to 0.5 ms of CPU each. That is far less than the 2.5 ms at 22 a second, which
also bears the mirror's syncing and clean-up. The replay has only 64 different sessions, so all that it asks for is in the mirror's caches.

## A margin under 50 ms
The p99 at 22 a second was 48 to 54 ms. Timing each phase on 32 cores, of a median 21 ms, 6.6 passed before the first byte and 8.2 in the copy. Each of 2,000 chunks
was its own channel wait and write, and each session left 2.5 MB of buffers to the collector. A reader now gets a whole run at once, and buffers go back at the end: 17 to 18 ms.

Three smaller changes were lost in the machine's noise when run in turns, and we nearly dropped them. Drawing each by lot for every session of one run showed them plainly:

| Median of about 1,000 sessions, ms | Without | With |
|---|---|---|
| Look the chunks up in the cache's table on four cores | 17.8 | 16.6 |
| Hash sixteen runs ahead, not eight, given the cores | 18.0 | 16.3 |
| Save the chunk list after asking for the changes | 17.5 | 16.9 |
| All three, about 250 sessions | 18.7 | 15.6 |

We guessed that the tail was the garbage collector's. With `GOGC=2000` it was no shorter; the slow sessions come in clumps, on a machine that others were using.

| 200,000 files, in turns, at raised priority under a load of 40 to 90 | 0.2.0 | Now |
|---|---|---|
| Median | 26, 20, 27 ms | 15, 17, 18 ms |
| p99 | 66, 37, 93 ms | 26, 50, 29 ms |

Every byte is still hashed, which is half of the CPU that is left.

## What it costs
Up to 512 MiB of disk, and a second write of the first 170 MiB of large files in a session.
Files over 128 MiB bypass it.
