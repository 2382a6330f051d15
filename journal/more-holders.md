# Sixteen holders

**The problem.** On real machines every object of a routine change is in `asia` about 0.85 s after the commit, but its holders finish at 1.3 s. Hashing 70 objects over eight holders gave shares of 0.3 to 2.5 MB.
The largest goes to 23 relays, which is 41 to 57 MB: 0.9 to 1.3 s of an uplink that carries 45 MB/s. Meanwhile the next level's uplinks are idle for the first 0.3 s.

**The roofline.** The region's 24 relays must send 84 copies, which takes 0.8 s. A 100 Mbit/s mirror gets its first object at 0.4 s, and needs 0.84 s. So the median mirror can't be done much before 1.25 s.

**The question for real machines.** The simulator, whose uplinks carry 62 MB/s, saw no gain: p99s of 1.72, 1.79, 1.75 and 1.99 s with 8, 12, 16 and 24 holders. Is there one where uplinks are tighter?
A model ran three experiments on 103 machines, with [switches](experiments/real-machines/holder-variants.py) that changed within a run.

| `asia`, ms after the commit | Run | Publishes | p50 | p95 | p99 |
|---|---|---|---|---|---|
| 8 holders, and 16 relays that ask each for its share | 1 | 22 | 1,461 | 1,779 | 1,937 |
| 12 and 12 | 1 | 11 | 1,365 | 1,671 | 1,857 |
| **16 and 8** | 1 | 11 | **1,308** | **1,504** | **1,611** |
| 24, and every mirror asks each for its share | 1 | 11 | 1,691 | 1,963 | 2,062 |
| 16 and 8 | 2 | 9 | 1,320 | 1,528 | 1,623 |
| Those with 1.6 times the lanes; with 2.4 | 2 | 9; 9 | 1,346; 1,333 | 1,551; 1,597 | 1,639; 1,698 |
| 16 and 8, on other machines | 3 | 8 | 1,364 | 1,588 | 1,718 |
| And a relay sends to other relays first | 3 | 9 | 1,350 | 1,570 | 1,704 |
| 24, and other mirrors have feeders | 3 | 9 | 1,391 | 1,603 | 1,696 |
| And relays first | 3 | 10 | 1,379 | 1,612 | 1,726 |

We took 16 and 8. It is within 0.1 s of the roofline at the median, and nothing else moved it.

- **A wrong reading.** We first took the fourth row to show that 24 were too many. In fact a rule for small regions had fired: when all strong relays are holders, every mirror divides by hash. That rule now stops at eight.
- **Relays first** got them their objects 70 ms sooner, and their followers nothing. It would have been one more pacer.
- **A cold fleet keeps eight.** Most untried holders are weak, and with 16 a test found too few unrated relays left to feed the slow mirrors.

**The cost.** In the simulator the origin has 6,000 connections for 4,700. A tenth of the relays freezing is twice as likely to strike a holder, whose share is half as large.
More check-ins also showed that greedy centres could start in a poor place, and be moved by noise a minute later. Each centre is now placed again twice.

**What is left** is the commit, which takes 0.22 to 0.26 s, and up to 0.7 s when an origin node's host is busy, and one lost packet on one of a mirror's 18 lanes, which is 0.2 s.

## With 600 mirrors

The 103 machines had only a quarter of `eu` and `us`, and so no third level there. Do 16 holders, sites and partners hold with all 600, in the headline, a freeze, 1 GB and release day? The smallest cluster for that is 256 machines.

| One run each, on the same 256 machines | Publishes | Acknowledged, median | p50, s | p99 | p99 after the acknowledgement: all; `asia` | Five publishes around a freeze: p99 |
|---|---|---|---|---|---|---|
| Eight holders, at `64d38432` | 35 | 0.38 | 1.66 | 2.58 | 2.16; 2.40 | 2.5, 4.0, 3.1, 3.0, 3.3 |
| `eb1b4744` | 100 | 0.31 | 1.53 | **2.28** | 1.84; 2.02 | 3.9, 3.1, 2.5, 3.3, 2.6 |

So all the changes together gained 0.3 s, and nothing in a freeze, which struck one publish later in the first row. **The headline still went up,** since eight holders had taken 2.12 s on a quieter set of machines.
Here the publisher's host waited for its cores two thirds as long as it ran, and `asia`'s median relay a third.

**We stopped a first run after 29 publishes,** whose p99s were 1.9 to 2.4 s. Four of `asia`'s 24 gigabit relays had been rated at under 250 kB/s in the cold start, and [the new rule](fix-during-stage.md) of one trial kept them out for good.
A relay that lags while its region crawls now gets a second. One of the 24 was still out three minutes into the next run.

1 GB took 88 s at the p90 and 110 s at the p99. The six slowest mirrors were the whole of two hosts, so we suspect those hosts.
