# What a redirect costs

**The problem.** The target is 25,000 redirects a second on two cores with a p99 of 10 ms, in 1 GiB, for 600 mirrors, 2 million files and 100,000 clients. That allows 80 µs of CPU each, and they took about 100.
A model profiled, built and measured this with `BenchmarkRedirects`. At first its 64 connections each asked again as soon as they were answered, which hid the slowest requests: see [At a steady rate](#at-a-steady-rate).

## The roofline

One read and one write on loopback cost the kernel 7 to 12 µs. Finding a path takes about seven searches of nodes, and a third of requests search a stale mirror's tree too: about 8 µs, much of it cache misses.
The 2,000 probes a second take a tenth of a core at any rate. So about 20 µs is the least, or 90,000 a second.

## Each change

Each row adds to the one above. The builds took turns three times, for 5 s each, on a busy machine whose speed drifted by a quarter.

| | Redirects a second | p99 | CPU each |
|---|---|---|---|
| Nodes in the server's general LRU cache | 23,200 to 29,000 | 15 to 17 ms | 70 to 86 µs |
| Nodes packed in 1 MiB blocks, filled as the manifest is fetched | 28,500 to 36,700 | 9.5 to 13 ms | 54 to 70 µs |
| Download counts and the retry table with no pointers | 32,900 to 36,000 | 11 to 14 ms | 55 to 61 µs |
| **Plain GETs answered without net/http (kept)** | 46,800 to 50,400 | 9.4 to 23 ms | 39 to 42 µs |

The third row's gain is within the noise; its share of the profile fell from 4.6% of 85 µs to 2.8% of 45. The peak memory was 580 to 660 MiB throughout.

**A wrong guess** was that the first two changes were enough, since one run here gave 32,700 at 9.8 ms. On a quiet machine with slower cores they gave 20,700 to 21,600 at 15 to 17 ms, against 18,500 to 21,200 at 20 to 23 ms before.
There the last change alone took 20,500 to 23,000 at 13 to 17 ms to 31,500 to 41,900 at 11 to 20 ms, in 735 MiB. So the rate is met, and the p99 at saturation is not.

Without net/http a request needs no second goroutine, one deadline and no copy of its response's header. A second parser on a public port is a risk, so this one takes only a whole HTTP/1.1 GET with twelve known fields, none of which frames a body, and leaves all else to net/http.
A fuzz test compares the two. The handler is the same, so the limits, the log and the metrics are too.

What remains is flat: the kernel 19%, lookups 19%, probes 8%. The slowest requests are probably the collector's, which spends about 100 ms on each cycle; the largest thing that it must follow is the disk cache's list of 166,000 nodes.
An index by path would save most of the lookups, but needs its own upkeep for each version and for symlinks. It wasn't built.

## At a steady rate

The load now comes at random times, 25,000 a second over 1,000 connections, and each request is timed from when it was due. One in a hundred is for an index, most of the 100,000 clients have a visit, and every answer is checked.
A client that waits for its answer stops asking during a pause, so the old load's p99 of 7 ms stood for a server that takes a second at this rate.

These ran side by side on a quiet machine with 32 cores, each redirector on two: one of the old code, and three of the new.

| | Before | After | Target |
|---|---|---|---|
| Steady, for 40 s: p50 | 367 ms | 1.6, 2.2, 3.9 ms | |
| The same: p99 | 962 ms | 64, 68, 105 ms | 10 ms: **missed** |
| The first 10 s after a restart: p99 | 2,948 ms, and still 2,729 at their end | 370, 603, 804 ms, and 26 to 49 at their end | |
| The port is closed by a restart for | 1.0 s | 3.3 to 3.6 s | |
| From an empty disk, at 8,000 a second: p99 | 34 s | 1.6, 3.4, 3.6 s | |
| Saturated by 64 connections | 43,700 a second, p99 7.1 ms | 40,000 to 41,300, p99 5.7 to 6.2 ms | |
| Peak memory | 859 MiB | 912 to 925 MiB | 1 GiB |

### Where the time goes

These are from a busy machine, where a request costs 58 µs of CPU against a limit of about 20. Two cores are then 73% busy.

| The typical request | Share of CPU |
|---|---|
| The kernel's read and write, with loopback's delivery | 20% |
| Finding the path, in one or two versions | 16% |
| Probes and polls of 600 mirrors | 13% |
| Parsing, and telling the file's and the client's kind | 8% |
| Fair shares of connections | 6% |
| The rest, in parts of under 5% each | 37% |

The slowest 1% wait for the garbage collector. A goroutine that allocates while it marks must first do 64 kB of its work, so with a thousand connections the requests do all of it at once: a pause in all but name.
With 64 connections they don't, which is the other reason why the old load missed it. The queue from a pause takes three times as long to drain.

### Each change

Each row adds to the one above. They are single runs of 20 to 40 s on the busy machine, where the same build's p99 varied by a factor of three. The collector's figures are steadier.

| | A mark takes | Every | p99 |
|---|---|---|---|
| Before, with no visits | 140 ms | 4.5 s | 115 to 160 ms |
| The cache's list of 166,000 objects has no pointers | 50 ms | 4 s | 44 ms |
| A third less garbage: no timer or context for a lookup in memory, and no copies of entries | 52 ms | 6 s | 42 ms |
| The heap may grow to four times what is live, within the same limit | 52 ms | 10 s | 40 and 138 ms |
| (The load gains 80,000 visits) | 95 ms | 9 s | 89 ms |
| The visits and the retry table have no pointers | 52 ms | 10 s | 139 ms, on a far busier machine |
| A near mirror's next probe waits until its answer is nearly too old | 50 ms | 11 s | 39 and 104 ms. Probes fell from 15% of the CPU to 11%. |

Polls also end at random times now. All 600 had ended together, and p99 rose every 5 s. One run showed no such rhythm afterwards, but its gain is within the noise.

| The start | Before | After |
|---|---|---|
| The manifest is read from disk before the port opens | p50 of 1.5 to 0.8 s for the first 12 s | 0.26 s in the first second, and 1 ms in the third |
| Beyond 16 fetches at once, misses gather for 10 ms. The pool's scheduler had taken half of the CPU, since each event looks at every fetch. | From an empty disk, p50 27 s | 1.2 s |
| Stale mirrors' manifests are fetched in the background | Readers fetched 20,000 nodes one by one, for 17% of the CPU | Steady p99 on the quiet machine fell from 186 to 467 ms to the figures above, with the two changes to probes and polls |

Saving the node table in one file would open the port in about half a second. It needs a format of its own, and wasn't built.

**A wrong guess** was that 1,000 connections cost more each than 64, since the quiet machine fell behind at 25,000 and yet gave 40,000 when saturated. A profile of each showed the stale mirrors' manifests instead: the saturated run had come last.

### What stands in the way

A mark still takes 75 ms of CPU. Half of that is the stacks of 4,300 goroutines, five for each mirror, which are net/http's. At 45 MB of garbage a second, a pause and its queue cover about 2% of the time.
Under 1% needs both fewer goroutines, by a client of our own for polls and probes, and about a quarter less CPU for each request. Even between collections, the busy machine's p99 was 8 to 12 ms. A third core would be the simpler cure; it wasn't tried.

## 100 packages at 80 ms

The packages have 1.5 kB and a folder each, so this measures round trips.

| The update and the download | Plain | Through a redirector | Through `setup apt` | The same, in full batches (kept) |
|---|---|---|---|---|
| The lab's delayed link, beside nginx; five runs | 2.66 to 2.69 s | 2.85 to 2.91 s | 3.22 to 3.29 s | 3.21 to 3.29 s |
| A delaying proxy, beside a mirror's pinned URL; three runs | 1.61 to 1.65 s | | 2.55 to 2.91 s | 2.27 to 2.42 s |

apt keeps ten requests open at a method, and sends another for each answer. The method looked up whatever had come, so ten arrived as one and then nine, and cost two round trips. It now waits up to 2 ms for each of the rest.
That gains nothing on the lab's link, where apt's own downloads take two round trips for ten packages too.

## After the new rules for visits

One run of 0.9.0's first [rules](visits.md#what-it-costs) had given half of 0.8.0's rate. A model timed the builds in turn on a busy machine, with a lone redirector on two cores. Every index there begins a visit.

| CPU for each request | A package, at 15,000 a second | An index, at 4,000 a second | That index's p50 |
|---|---|---|---|
| 0.8.0 | 75 to 83 µs | 177 to 187 µs | 0.2 ms |
| With the new rules | 84 to 90 | 266 to 319 | 1.6 to 2.3 |
| The same with no sync, which [a power cut needs](bugs/power-cut-at-a-lone-redirector-mixes-an-update.md) | 71 to 83 | 187 to 195 | 0.2 |
| **At most 50 syncs a second, after a burst (kept)** | 79 to 87 | 223 to 239 | 12 |

So the cost was the syncs, which ran back to back. **A wrong guess** was the visit's three passes through JSON: the row with no sync has them. Peers don't sync, and below 50 new visits a second nobody waits longer than before.
Half the rate came once more, in a run during which the machine's load was high, and not in the next two.

On a quiet machine, `BenchmarkRedirects` then ran in turns:

| | 0.8.0 | Now |
|---|---|---|
| Saturated, a second | 45,700; 43,300; 55,700 | 36,600; 47,800; 53,600 |
| At 25,000 a second: p99 | 375; 191; 147 ms | 153; 218; 170 ms |
| 12,000 indexes a second: p50 | 0.2 to 0.5 ms | 5 to 6 ms |
| Peak memory | 904 to 908 MiB | 896 to 899 MiB |

The memory is by design: the heap may grow to 900 MiB so that collections are rare, within the target of 1 GiB. A quiet redirector gets there too, only later.

A design with no sync would have to give every unknown client the old version for two minutes after any unclean start, which breaks what `/-/latest` promises. It wasn't built.
The first pace, with a burst of 20, also made a run of new curl clients wait. A visit that has only downloaded files is no longer synced.
