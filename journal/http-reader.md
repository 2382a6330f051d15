# The HTTP reader

Figures are from a shared 32-core AMD EPYC VM that other work kept busy (load 12 to 40 unless
said), so single runs vary by a third. The mirror and nginx 1.22 (two workers, `sendfile`, no log)
were each pinned to the same two cores, with their data in tmpfs. The tree is the stand-in at
100,000 files, and the load its 88,296 files of up to 16 KiB (mean 1.8 kB):

    wrk -t4 -c64 -d5s -s journal/experiments/small-files/paths.lua URL -- LIST PREFIX zipf

wrk's rate counts the requests that its first threads make while the others load the list, which
flatters both servers alike. So the server's CPU time per request is given too.

The express lane and the cache's allocator were [later taken out](whole-sessions.md).

## Small files in a small tree: the express lane

On `net/http` with a 20 MiB cache of verified files, the first version did a third of nginx's rate.
I expected hashing to be the cost. It was under 2% of a profile (taken at a load of 300) even with uniform popularity,
where most requests miss the cache. The one `write` that any server needs was a quarter; `net/http`'s
parsing, header maps and background read, with their garbage, were about as much; and resolving the
path and fetching a missed file were 13% each.

| Zipf popularity, three alternating runs | Requests/s | CPU µs a request |
|---|---|---|
| `net/http` alone, cache by content hash | 50,600, 38,400, 40,700 | 47, 64, 60 |
| With the express lane | 62,600, 51,100, 63,200 | 34, 46, 37 |
| And the cache keyed by tree and path | 59,800, 90,900, 75,500 | 37, 23, 29 |
| nginx | 88,300, 96,000, 84,800 | 25, 24, 26 |

That is 0.68, 0.95 and 0.89 of nginx; on a busier machine two earlier pairs gave 0.61 and 0.64.
With uniform popularity it is 0.43, 0.56 and 0.44, **a miss**: a cold file costs an index read, a
pack read and a zstd frame's set-up, and often the same again for its folder's node. nginx has the
kernel's unbounded caches for that. A larger tree moves the Zipf figure towards the uniform one.

**The express lane** (`express.go`) hijacks a connection after four small files in a row, answers
plain requests with one write, and gives the connection back, unread, for anything else. The price
is a second, tiny request parser. It accepts only an allowlist of headers, never produces an error,
is fuzzed against `http.ReadRequest`, and a test pipelines mixed requests across both lanes and
compares every answer. It was [widened later](http-misses.md#the-other-requests). `experiments/small-files/net-http-only.patch` turns it off. Not built:
answering inside the connection's `Read`, which needs to know what `net/http` has buffered, and
fasthttp, whose requests can't tell a long poll that its client has left.

## Small files in a large tree: the cache

At 2 million files that design made 0.38 of nginx. Resolving the path was 30% of a profile, nearly all of it in loading nodes: decoded,
a node takes several times its encoded size, so 16 MiB held few. Reading the file was 20%. And 50 MB of live heap made a process of 127 MiB.

These runs used the stand-in's 2 million paths and real text sizes, with files over 16 KiB emptied so that it fits in 2 GB, and the lab's
load: 400,000 draws of 145,641 files, 64 connections, a server just started. The machine's load was 20 to 90, and one build
ranged from 28 to 47 µs a request, so the steps are single runs and only the large ones mean much.

| Step | CPU µs a request | nginx, just before |
|---|---|---|
| 0.1.0 | 63, 57 | 19 |
| One cache without pointers, by hash, of packed nodes and plain bytes | 41, 39 | 21 |
| And a folder's node remembered by its path, reads into pooled memory, one `read` less | 25, 31 | 22 |
| As kept, on a later and slower spell (0.1.0 took 57, 68) | 36, 35 | 25, 20 |

By wrk's rate those last two pairs are 0.64 and 0.55 of nginx, and other pairs of late builds gave 0.44 to 0.87. The lab itself
(`slipway-lab bench import copy http --tools slipway,nginx`, load 50 to 108) gave, in thousands a second:

| | Slipway | nginx | Ratio | Mirror's peak |
|---|---|---|---|---|
| `--files 200000`, three runs | 99, 89, 80 | 117, 106, 110 | 0.84, 0.84, 0.73 | 136 MiB |
| `--files 2000000 --bytes 2GB --index 1kB`, one run | 95 | 93 | 1.02 | 157 MiB |

That tree's files are a tenth of the real size, so more of them fit in the cache. The full 20 GB was not run.

**By hash, not by path.** The old cache started cold with every version. Now a publish costs only the remembered way to each folder.
I expected the walk from the root to be nearly free once its nodes were cached. It was 20% of the CPU, all of it waiting for
memory: six or seven lookups, each a few cache misses. With the way remembered there are three.

**Our own cache against a library.** `experiments/small-files/otter.patch` (on `026081f`) puts otter's W-TinyLFU behind the same two calls. To share the
noise, the servers ran at the same moment on the same two cores, twice:

| | 0.1.0 | otter, 80 MiB | Segments, 36 MiB | Segments, 80 MiB | nginx |
|---|---|---|---|---|---|
| CPU µs a request | 67, 72 | 50, 55 | 48, 52 | 37, 47 | 29, 32 |
| Peak MiB | 134 | 179 | 122 | 176 | 7 |

The segments do with 36 MiB what otter does with 80, for under 200 lines of ours. Hit rates were not measured, nor any other policy.

**Outside the heap.** On the heap, 80 MiB of cache made a mirror of 173 MiB, since the collector fills whatever its limit leaves. Mapped, the
same cache made one of 133, and the 96 MiB that is kept makes 142 to 152. Asking for huge pages gained nothing that stood out of
the noise (40 against 42 µs, means of three), and was dropped.

**The read that finds nothing.** After each response Go reads the socket, gets `EAGAIN` and only then waits. The lane now runs inside
one `RawConn.Read`, where no wake-up can be lost, and waits at once after a short read.

What is left is flat: the `write` 33%, reading and checking what missed 21%, the cache's lookups 16%, the `read` 6%. 36% of the lab's draws are the
first of their file, which no cache helps. With 1,500 connections and 3 s from a cold start the rate was 0.40 of nginx, **a miss**.

### It must give way
A cache that is most of the budget can't sit beside a sync and slow clients, so after each collection it is cut to what the runtime
leaves of the memory limit. Peak MiB, with small files at full rate throughout:

| Beside them | 0.1.0 | Now |
|---|---|---|
| A sync of 150,000 new files | 152 | 167 |
| 1,000 slow downloads | **236** | 185, with the cache still on the heap |
| Both | not run | 190 |
| The slow downloads, and 900 connections for the small files | **253** | **217** |
| All of that and the sync | not run | **242**, on an earlier build |

So 0.1.0 had broken its 200 MiB. A download that found no memory made a chunk of garbage for each 32 KiB, faster than a starved collector
freed it. It now reads into a pooled buffer, the memory for whole chunks is 8 MiB where it was 24, and at most 32 misses are read at a
time. **Near the limit on connections the mirror still passed 200 MiB.** In the last row the cache was all but empty, and the connections'
own buffers and stacks were about 90 MiB. That was [mended later](reading-servers.md).

## The other requests

Two cores, 3 s each, one run, requests a second. nginx sends unverified bytes by `sendfile`.

| | 0.1.0 | Now | nginx |
|---|---|---|---|
| The 32 MB index, four clients | 13 | 102 | 81 |
| 1,500 packages of 130 kB on average, by Zipf | 6,600 | 11,600 | 38,500 |
| The same, in turn | 6,800 | 8,200 | 40,700 |
| A 100 MiB file, four clients | 14 | 18 | 34 |
| One 4 KiB range, over and over | 4,800 | 28,200 | 137,900 |
| Three ranges, 1 MB in all, over and over | 135 | 4,000 | 3,700 |

The index mattered most, since every client reads it and each read decoded and hashed it all. So chunks go in the cache too, in pieces of
32 KiB, but only when one is read again within half the cache's worth of other reading. A lone 5 GB download therefore displaces nothing.
A range in a cold chunk still costs that chunk's hash, and cold packages are bound by it (a third of their profile) and by two copies.

On an earlier build, requests that stay with `net/http` ran at 0.38 of nginx for `If-Modified-Since`, 0.64 for absent files and 0.71 with a
connection each. A listing of 100,000 entries takes 80 to 90 ms of CPU, and a small one 78 µs, as before.

## Large files

A 5 GB file to one curl, three runs, in MB/s:

| | |
|---|---|
| One chunk at a time | 425, 486, 468 |
| Four chunks verified ahead | 654, 504, 574 |
| Into pooled buffers (kept) | 1,091, 1,121, 1,057 |
| nginx, unverified | 1,963, 1,634, 2,090 |

I had taken the hash for the limit. It was a third; allocating and collecting each chunk's memory
cost nearly as much. A 1,000-byte range at 4.5 GB took 1 to 8 ms.

## Slow clients must not hold memory

The first design bounded memory with a semaphore: a response waited for room for a chunk, and gave
it back after the write. It is the obvious design and it is wrong, because the client decides how
long a write takes. With 600 downloads at 20 kB/s, none of them stalled enough to cut, another
client's 1 MB range had got 155 kB, or nothing, after 5 s. Relaying shared that queue.

Now nothing waits for memory. A response that finds none copies 32 KiB to its own buffer, lets the
chunk go, and reads it again for the next piece. The same range takes 10 ms beside 600 or 1,000
slow downloads, and the mirror peaks at 183 MiB. The price is about four times the hashing for
whoever is sending while memory is short. At 1,700 downloads their buffers and stacks alone passed
200 MiB, so downloads are capped at half of the connections.

A write's deadline alone would cut honest clients too: the kernel wakes a writer only when much of
its buffer is free. So a write that times out is tried again, and only a minute in which the kernel
took nothing ends it. 9 MB over a link of 1 Mbit/s and 300 ms took 75 s and arrived exact.

## Compression

| The 31.6 MB index | Bytes | Time |
|---|---|---|
| Plain | 31.6 MB | 0.11 s |
| zstd: the stored frames end to end, each verified first | 13.7 MB | 0.10 s |
| gzip, fastest level, on the fly | 14.0 MB | 0.32 s |

zstd is free, so any text gets it. gzip is for files from 64 KiB and a few responses at a time; the
rest go plain. A compressed response has the weak form of the same ETag, which validates but can't
resume. Ranges are never compressed.

nginx speaks HTTP/1.0 to its upstreams by default, where a body of unknown length ends by closing
the connection, so a cut-off listing would reach wget as a complete, shorter one. On HTTP/1.0 a
listing is therefore rendered twice, once to count it, and streams aren't compressed. A listing of
500,000 entries takes 0.6 s and 45 MB (2.8 MB under gzip), with the mirror at 79 MiB.

## What the stock tools taught

- `http.ServeMux` redirects paths with `//` or `/./` to an address that has lost a proxy's prefix.
  Routing is a table of prefixes instead.
- Following a symlink to an older file would lower `Last-Modified`, and apt would keep its stale
  copy. The time is the latest of every link on the way.
- A listing that links `a -> .`, or two folders that link to each other, sends a recursive copy in
  circles. A link is left out when it leads to a folder that the request's path has come through.
- `http.ServeContent` drops read errors and departs from [the RFC](http-rules.md) in several ways, so
  the reader has its own ranges and conditions.

## Relaying

`/objects?wait` first sends what it has and then waits for the rest at once, up to 256 of them,
since an in-order reply would hold a whole batch behind whichever object its own source sends last.
Its `wait` is an idle limit and not a total, so a relay on a slow link isn't given up on while
objects keep coming. Under `--upload-limit` only one writer of each class queues at the limiter:
with a single queue, fifty relay connections would leave one client a fifty-first of the rate,
where a test on a simulated clock now shows half.
