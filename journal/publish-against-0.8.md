# Did 0.9.0's fixes slow the origin?

A model timed the publish path against 0.8.0, since a round of fixes had rewritten much of it. The losses were in [the search for keys](key-search.md#the-third-try), and in [the first edit of a list after an election](index-check.md#not-looking-everything-up).

Three alternating runs on 32 cores, with `slipway-lab farm` on half of them and `landing` on the rest. The landing had 40,000 staged files in a tree of 200,000, and a new index.

| | 0.8.0 | a5fa51bf |
|---|---|---|
| Steady, publishes a second | 138 in each | 126 to 140 |
| A burst of 200, p99 | 1.14 to 1.57 s | 1.09 to 1.18 s |
| A lone 20 kB, p50 | 0.28 to 0.30 s | 0.29 s |
| A lone 10 MB, p50 | 0.46 to 0.48 s | 0.46 to 0.48 s |
| The import | 12.9 to 15.1 s | 14.2 to 14.9 s |
| The landing is acknowledged | 0.34 to 0.43 s | 0.34 to 0.46 s |
| The mirror serves it | 0.41 to 0.53 s | **0.58 to 0.72 s** |

**The last row wasn't traced.** With times logged in the mirror, a smaller tree, a later build and a host that was short of CPU, the mirror followed the acknowledgement by 0.15 and 0.16 s, and on 0.8.0 by 0.22 and 0.46. On three overloaded cores the new build was the slower by 0.4 to 0.5 s, twice, mostly before the mirror began to fetch.

These ran twice each, on two cores of a busy machine, before this work's changes:

| | 0.8.0 | Then |
|---|---|---|
| A grant after 3,000 job keys, in CPU | 5.8 and 6.6 ms | 6.6 and 8.6 ms; as with no keys, in both releases |
| A landing of 50,000 files, until served | 0.3 s | 0.2 and 0.3 s |
| `stage remove` of a folder, and the three commands after it, in CPU | 3.2 and 3.3 s | 0.55 and 0.04 s |

The removal itself took 10 ms both times. The 0.55 s is probably background work that fell in the window, which wasn't confirmed.

**Wrong guess:** that four gzip lists of Debian's size had become twice as slow, as two runs showed. Other work shared the cores. Alone they were acknowledged in 1.3 and 1.5 s against 1.1 and 1.2, with the same profile: 60% in gzip.
