# Long transfers and the region's uplinks

**The problem.** On [600 real mirrors](holders-on-real-machines.md) a stage moved at about 8 MB/s on every class of link, and a 1 GB version took up to 114 s against a floor of 84.
A release that was already held took 1.3 s after its acknowledgement. A model traced these, and made the changes.

## The roofline

`asia` has 84 fast mirrors, and 24 gigabit relays that each send about 45 MB/s. Less headers, that is 12.5 MB/s a mirror, and a 100 Mbit/s link carries 12.07. So every uplink must be full all the time.
Its 43 weaker relays sent next to nothing, and could add a fifth.

In a trace of 217 real mirrors, `asia`'s holders sent 41 MB/s and the next level 26. A holder has everything first, so the mirrors that have it as a feeder take more than their part.
The next level must then wait for each holder's share, and the region goes at the pace of the busiest.

## What each change gained

The simulator showed the same once its uplinks were cut to between 34 and 56 MB/s. Each row has four runs of a 400 MB version, whose floor is 33.1 s: two seeds, with all the fast mirrors of `us` or of `asia`.
[The patch](experiments/uplinks/each-alone.patch) has the switches and the scenario, on `278e3b53`. Figures are means, in seconds.

| | Alone: p50 | p99 | All but it: p99 |
|---|---|---|---|
| Before | 38.6 | 42.4 | |
| **Partners:** three weak relays get extra lanes, each for the objects for which it ranks above the mirror | 37.7 | 39.5 | not run |
| Below the holders, any holder for any object | 38.3 | 42.2 | 36.6 |
| Requests of 768 KiB, not 4 MiB | 40.0 | 44.2 | 38.7 |
| A holder's load counts for a quarter more | 38.8 | 43.3 | 37.8 |
| The lookahead grows with what has arrived, so near holders don't take the origin's whole link at the start | 37.6 | 43.7 | not run |
| **All** | **35.5** | **36.1** | |

Only partners gain much alone. Without them the uplinks are full, and the other changes only move the wait. With them, shorter requests count, since each level trails the last by all that its lanes have asked for: 6 s before, and 1 s now.

| Also | Before | After |
|---|---|---|
| A simulated stage of 400 MB with a fix every 10 s, four runs: p99, s | 43.3 to 48.1 | 41.0 to 45.2 |
| Release day on 217 real mirrors, one run each: the stage's share of a 100 Mbit/s link; of a gigabit one. The second also had better ratings, and holders that prefer a near origin node. | 0.69; 0.07 | 0.84; 0.11 |
| 250 MB to 12 mirrors on five cores of a busy machine, three runs each: the median 100 Mbit/s mirror's share | 0.80, 0.86, 0.85 | 0.89, 0.90, 0.91 |
| The slowest one's | 0.68, 0.83, 0.72 | 0.69, 0.88, 0.90 |
| 250 MB to 24 mirrors on 32 idle cores, three runs each: the median | 0.97, 0.97, 0.97 | 0.97, 0.96, 0.97 |
| The slowest | 0.96, 0.95, 0.94 | 0.95, 0.90, 0.95 |
| The median gigabit mirror | 0.27, 0.24, 0.26 | 0.28, 0.27, 0.30 |
| CPU there, s/GB | 14.6, 9.1, 9.6 | 11.1, 11.1, 11.4 |

**The cost** is a sixth more CPU, and a quarter of a copy from each weak relay. A fleet with uplinks to spare gains nothing for that. Its earlier 0.91 was probably the busy machine's doing.

The stage's target of 0.9 is for an idle link, and wasn't measured so on real machines. On release day the fixes take 0.04. In the simulator each also stops the stage for about 0.65 s more than its bytes need.

## The landing

The announcement of 10,000 new files had about 2,850 nodes in 820 kB, most of them chunk lists that came with the stage. It crossed each hop whole, on one cold connection, and `asia` heard of the release up to 2.5 s late.
Now it has only the top levels, 17 kB, and the rest is fetched by hash. A patch that halves the nodes still goes whole, since slow links need that saving.

| 16 mirrors on five cores, 10,000 small files, two runs each: s after the acknowledgement | Before | After |
|---|---|---|
| Median | 0.86, 0.56 | 0.49, 0.51 |
| Worst | 1.61, 1.28 | 0.76, 0.95 |

Walking and sealing the tree takes a mirror 0.1 to 0.2 s of that. A far holder is still pushed the first 16 MiB of a landing, which it has.

## What failed

| Guess | Result: p99 in `us` and `asia`, one run each |
|---|---|
| Twice the lanes at the top two levels | 44.3 and 43.8 s, for 41.3 and 41.6. The holders run ahead on each other's uplinks. |
| Requests of 256 KiB, not 512 | 41.3 and 41.4, for 43.2 and 38.9, with 1.6 times the requests |
| A holder's load counts for 1.35, with no cap | As quick, but the next level sent 4.25 copies, over a test's limit. A holder is now spared only up to 3.75. |
| [Partners and short requests only while the link isn't full](experiments/uplinks/only-when-short.patch), to save the CPU | 7 to 26% fewer requests, but 44.2 and 36.1, for 39.5 and 35.9. A stage was no slower. It deserves more seeds. |

That last pair was on a later commit, and its 39.5 s shows that one seed can still be well above the four of the first table.

- **That the servers' pacing of stages was the limit.** In the trace it was off at least four fifths of the time on every holder, and nearly always on the median one.
- **That a restart had left a mirror 103 s late.** That run's samples are lost. In the next, the worst killed mirror was 67 s late, and was on 10 Mbit/s: the report's row has every class. The 12 fast ones were current 2 to 8 s after they
  began to fetch. Slow mirrors that weren't killed were as late. Ten of them shared a host's downlink, so one's stage probably held up another's fix. There is no trace of them, and nothing was changed.
