# What a redirect costs

**The problem.** The target is 25,000 redirects a second on two cores with a p99 of 10 ms, in 1 GiB, for 600 mirrors, 2 million files and 100,000 clients. That allows 80 µs of CPU each, and they took about 100.
A model profiled, built and measured this with `BenchmarkRedirects`, whose 64 connections each ask again as soon as they are answered. So its p99 is that of a saturated server.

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

## 100 packages at 80 ms

The packages have 1.5 kB and a folder each, so this measures round trips.

| The update and the download | Plain | Through a redirector | Through `setup apt` | The same, in full batches (kept) |
|---|---|---|---|---|
| The lab's delayed link, beside nginx; five runs | 2.66 to 2.69 s | 2.85 to 2.91 s | 3.22 to 3.29 s | 3.21 to 3.29 s |
| A delaying proxy, beside a mirror's pinned URL; three runs | 1.61 to 1.65 s | | 2.55 to 2.91 s | 2.27 to 2.42 s |

apt keeps ten requests open at a method, and sends another for each answer. The method looked up whatever had come, so ten arrived as one and then nine, and cost two round trips. It now waits up to 2 ms for each of the rest.
That gains nothing on the lab's link, where apt's own downloads take two round trips for ten packages too.
