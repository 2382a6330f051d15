# The HTTP reader

Figures are from a shared 32-core AMD EPYC VM that other work kept busy (load 12 to 40 unless
said), so single runs vary by a third. The mirror and nginx 1.22 (two workers, `sendfile`, no log)
were each pinned to the same two cores, with their data in tmpfs. The tree is the stand-in at
100,000 files, and the load its 88,296 files of up to 16 KiB (mean 1.8 kB):

    wrk -t4 -c64 -d5s -s journal/experiments/small-files/paths.lua URL -- LIST PREFIX zipf

wrk's rate counts the requests that its first threads make while the others load the list, which
flatters both servers alike. So the server's CPU time per request is given too.

## Small files: 0.7 of nginx, every byte checked

On `net/http` with a 20 MiB cache of verified files, the first version did a third of nginx's rate.
I expected hashing to be the cost. It was under 2% of a profile (taken at a load of 300) even with uniform popularity,
where most requests miss the cache. The one `write` that any server needs was a quarter; `net/http`'s
parsing, header maps and background read, with their garbage, were about as much; and resolving the
path and fetching a missed file were 13% each.

| Zipf popularity, three alternating runs | Requests/s | CPU µs a request |
|---|---|---|
| `net/http` alone, cache by content hash | 50,600, 38,400, 40,700 | 47, 64, 60 |
| With the express lane | 62,600, 51,100, 63,200 | 34, 46, 37 |
| And the cache keyed by tree and path (kept) | 59,800, 90,900, 75,500 | 37, 23, 29 |
| nginx | 88,300, 96,000, 84,800 | 25, 24, 26 |

That is 0.68, 0.95 and 0.89 of nginx; on a busier machine two earlier pairs gave 0.61 and 0.64.
With uniform popularity it is 0.43, 0.56 and 0.44, **a miss**: a cold file costs an index read, a
pack read and a zstd frame's set-up, and often the same again for its folder's node. nginx has the
kernel's unbounded caches for that. A larger tree moves the Zipf figure towards the uniform one.

**The express lane** (`express.go`) hijacks a connection after four small files in a row, answers
plain requests with one write, and gives the connection back, unread, for anything else. The price
is a second, tiny request parser. It accepts only an allowlist of headers, never produces an error,
is fuzzed against `http.ReadRequest`, and a test pipelines mixed requests across both lanes and
compares every answer. `experiments/small-files/net-http-only.patch` turns it off. Not built:
answering inside the connection's `Read`, which needs to know what `net/http` has buffered, and
fasthttp, whose requests can't tell a long poll that its client has left.

**Keying the cache by path** spares resolving a popular file, but every version starts cold and
versions no longer share entries. During a burst of publishes the rate tends to the uniform figure,
which is still hundreds of times the whole fleet's load.

## Large files

A 5 GB file to one curl, three runs, in MB/s:

| | |
|---|---|
| One chunk at a time | 425, 486, 468 |
| Four chunks verified ahead | 654, 504, 574 |
| Into pooled buffers (kept) | 1,091, 1,121, 1,057 |
| nginx, unverified | 1,963, 1,634, 2,090 |

I had taken the hash for the limit. It was a third; allocating and collecting each chunk's memory
cost nearly as much. A 1,000-byte range at 4.5 GB took 1 to 8 ms. Several ranges in one request
go through `http.ServeContent`'s 32 KiB reads, each of which verifies its chunk again: 78 MB/s,
on a very busy machine. Such requests are for small parts, so that stays.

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
- `http.ServeContent` drops read errors, and answers an unknown range unit with 416 where RFC 9110
  says to ignore it. The reader keeps the error itself and screens the header first.

## Relaying

`/objects?wait` first sends what it has and then waits for the rest at once, up to 256 of them,
since an in-order reply would hold a whole batch behind whichever object its own source sends last.
Its `wait` is an idle limit and not a total, so a relay on a slow link isn't given up on while
objects keep coming. Under `--upload-limit` only one writer of each class queues at the limiter:
with a single queue, fifty relay connections would leave one client a fifty-first of the rate,
where a test on a simulated clock now shows half.
