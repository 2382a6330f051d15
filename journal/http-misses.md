# What a miss in the reader costs

[The HTTP reader](http-reader.md) left small files at 0.64 to 0.74 of nginx, against a target of 0.7. This is the search for a margin,
and then for the worst of the requests that nobody had tuned for.

The tree had the stand-in's 2 million paths and real text sizes, with most large archives emptied. nginx had only the files that were asked
for, which flatters it. Each server had the same two cores and a cold start, and wrk two others. The VM's load was 25 to 120, and one
build ranged from 23 to 38 µs a request. So two builds were also run at the same moment on the same cores, which agrees with itself to about
5%, and the cache's policy was judged by counting reads.

## Small files

| CPU µs a request, three rounds in turn | | | |
|---|---|---|---|
| nginx | 18.4 | 17.0 | 18.5 |
| 0.2.0 | 24.0 | 23.3 | 31.6 |
| Now | 20.6 | 21.6 | 21.8 |

At the same moment, the new build took 0.79 and 0.92 of 0.2.0's CPU for the lab's load, and 0.91 and 0.95 with uniform popularity.

The lab, on the whole stand-in at a load of 20 to 30, gave less: 79,800 and 95,600 a second against nginx's 105,900 and 129,600, which is
0.75 and 0.74. 0.2.0 made 88,200 beside the second pair, or 0.68. **That margin is thin.** The runs were
`slipway-lab bench import copy http --stream --seed 7 --tools slipway` and `bench http --seed 7 --tools nginx`.

No one step was large. In a profile of 0.2.0 the socket's write and read were 37%, a missed file 22%, a missed node 13% and the cache's
lookups 10%. The hash was 3%. Most of the rest is waiting for memory.

| Step | Found |
|---|---|
| Give zstd 32 bytes to spare, so that it copies whole words | Its inner loop went from 4.6% of the profile to 2.3%. 16 bytes did nothing. |
| Find a folder from its parent's remembered place, not from the root | `resolve` went from 24% to 23% |
| Buckets of one cache line in place of Go's map | Lookups went from 10% to 8.5%, and the mirror from 146 to 141 MiB. Side by side no gain stood out. |
| A cache of up to 128 MiB, not 96 | Below. It costs 30 MiB on a busy mirror. |
| Small values start with hits | Below |
| Huge pages for the cache, again | Nothing; dropped |
| A decoder for each core, as the encoder has | About 1%; dropped |

A miss costs an index read, a pack read and a frame's tables whatever its size, so a node of 600 bytes saves as much as a file of 6 kB in a
tenth of the room. A new value therefore starts with up to three hits, by its size.

| Reads of the store a request | 96 MiB | 128 MiB | And a hit for values under 1 KiB | And up to three, by size (kept) |
|---|---|---|---|---|
| 400,000 Zipf draws, once | 0.76 | 0.71 | 0.69 | 0.68 |
| Uniform | 2.14 | 2.07 | 2.00 | 1.96 |
| The lab's four threads, which follow each other through those draws | 0.72 | 0.64 | 0.64 | 0.51 |

The last row gains most because the lab repeats itself, so expect the first. In it most misses are the first for their object, which no
policy helps. With uniform popularity the mirror is still at about half of nginx.

The larger cache gives way [as before](http-reader.md#it-must-give-way). With small files at full rate, the mirror's peak was 171 MiB alone,
170 beside a sync of 150,000 files, 174 beside 1,000 slow downloads, and 171 with those and 900 connections. 0.2.0 had 146, 170, 162 and 167.

## The other requests

CPU µs a request, one run each of a few seconds. Most rows go round 20,000 Zipf draws.

| | nginx | 0.2.0 | Now |
|---|---|---|---|
| `If-Modified-Since`, answered 304 | 16 | 52 | 27 |
| An absent file | 23 | 47 | 25 |
| An absent file 60 folders down | 26 | 98 | 24 |
| A file 60 folders down | 20 | 19 | not run |
| `Accept-Encoding: gzip, zstd`; nginx sends it plain | 19 | 67 | 27 |
| `Cache-Control: max-age=0` | 22 | **81** | 28 |
| `HEAD` of packages | 15 | 43 | 22 |
| 1,500 connections | 22 | 38 | 30 |
| Beside 1,700 idle connections | 14 | 14 | 17 |
| 100 versions at once, against one | | 34, 34 | 28, 30 |
| A connection each | 46 | 113 | 89 |
| A range of a small file | 15 | 68 | 50 |
| Packages, in turn | 70 | 120 | 114 |
| A listing of 512 folders | 1,744 | 498 | not run |
| 60 ranges of the index | 725 | 284 | not run |
| The 32 MB index under gzip; nginx sends it plain | 17,000 | **325,000** | 15,500 |

Differences under a third are noise. Nothing was done for a connection each, ranges or packages, which stay with `net/http`.

**One unlisted header was worse than no express lane.** The lane took an allowlist of headers, while the test for entering it looked only at the
response. So such a connection changed lane every five requests. The lane now refuses only the fields that change framing or ask for a range, in
any spelling, and answers 304s, 404s and zstd with the same decisions as `net/http`'s side. Entering needs no knowledge of what it will take: a
visit of under eight answers doubles the wait for the next. The price is that a read which comes to heed a new header must tell `parseExpress`.

**gzip was the worst.** Go's and Python's clients ask for it unprompted, and every reader of the index had it compressed afresh. Now a file is deflated
in pieces of 64 KiB that refer to nothing before them, and those are cached by chunk, so a new version costs only its edits. They are joined
in one gzip member, since not every client reads a second. The CRC is linear, so each piece keeps what it adds to any CRC and the plain bytes are not
needed again. The index grew from 14.0 to 14.6 MB. Still only a few responses are gzipped at a time, and the rest go plain.
