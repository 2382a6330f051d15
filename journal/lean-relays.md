# A second look at a mirror's CPU, and at cold starts

**The problem.** With [holders](holders.md), a routine publish cost a 100 Mbit/s relay 0.116 s and a gigabit one 0.23, against a target of 0.11 and a roofline of 0.035.
600 mirrors on 32 cores had a p99 over 2 s, and a cold start took 7 to 9 copies from the origin. A model profiled them and made the changes. **All three targets are still missed.**

The VM was shared, with a load average of 30 to 145, and one build's CPU time doubled between runs. So single changes are judged by counts, or by samples beside SHA-256's in the same profile.

## Where the time goes

`perf` on the 17 fast mirrors of an Internet fleet of 24, for eight publishes:

| Work | Share |
|---|---|
| Go's scheduler and monitor | 21% |
| Writing sockets, with the lab's network | 9% |
| Reading sockets | 9% |
| Writing packs | 8% |
| SHA-256 | 6% |
| Allocation | 6% |
| Reading records back, with their CRC | 5% |
| Defragmenting files | 3% |
| Mostly `net/http`, timers and metrics, none over 1.5% | a third |

No copy is large enough to matter. A mirror that feeds nobody is switched in about 1,400 times a publish, for 44 requests and 70 writes.
**A third of its figure isn't the publish at all.** Between publishes it took 10 ms and 200 switches a second, for about eight timers of its own and the lab's eight polls.

## What each change gave

| Change | Without | With |
|---|---|---|
| One write for a relayed chunk. `net/http` makes three: 4 KiB, the rest, and the line's end. A gigabit relay's writes, for 420 requests | 2,591 | 1,761 |
| Samples in servers' socket writes, for 100 in SHA-256 | 205 | 189 |
| The origin reads and checks a pushed object once, and not for each 14 kB part: samples in those reads | 39 | 22 |
| Pings and polls don't start the uplink's reviews, which then ran ten times a second: an idle mirror's switches a second | 210 | 188 |
| A new mirror takes its first checkpoint from its relay: the origin's announcements to 110 mirrors, MB, three runs | 1.9 to 2.2 | 1.0 to 1.1 |

The first four rows are one run each. A checkpoint has every mirror's key, so at 600 the last had been [25 MB](hedges.md#the-origins-copies-from-cold).

The ration was also off whenever a cold fleet's origin had no leader, since no relay is listed yet. A node now remembers the last count. We found that in the code, after 250 mirrors on five cores had
starved the origin into elections and taken 26 to 67 copies. That run wasn't repeated, so only a unit test shows the fix.

## Together, with 600 mirrors on 32 cores

    sudo slipway-lab fleet --seed 41 --count 4 --settle 4s --warm-up 3 --drain 3s --memory 85GB

| Seeds 41 to 43, in turn | `624f2e9` | With these changes |
|---|---|---|
| How long the VM's cores waited for their host, s | 123, 62, 1 | 106, 21, 2 |
| Routine p99, s | unfinished, 3.07, 2.24 | 2.98, 2.46, 2.27 |
| CPU a publish, s: a gigabit relay | 0.368, 0.237, 0.205 | 0.220, 0.211, 0.196 |
| A 100 Mbit/s relay | 0.200, 0.127, 0.105 | 0.133, 0.117, 0.108 |
| A fast mirror that feeds nobody | 0.103, 0.109, 0.096 | 0.107, 0.094, 0.090 |
| The first change: p99, s | 5.1, 3.5, 3.1 | 4.2, 3.5, 2.8 |
| The origin's copies from cold | 6.3, 8.8, 7.4 | 6.4, 4.5, 8.1 |

In the unfinished run the median was 5.2 s, and the last publish outlasted the drain. The lag follows the host's load more than the build. Only the third pair had a quiet host, and there the p99 is the same and CPU
from 6% less to 3% more. The cold copies' ranges overlap too.

## What failed

| Attempt | Result |
|---|---|
| [A new fleet waits while mirrors keep arriving](experiments/gathering.patch) | With 110 mirrors, 5.2, 5.3 and 5.4 copies against 5.8, 5.0 and 6.0, but 0.7 to 3.4 s later. |
| `GOMAXPROCS=1`, on half of one fleet | About a tenth less CPU. A mirror needs its cores for readers. |

**A wrong guess** was that copies on the path from socket to pack to socket were the cost. All of them together are less than waking up.

## What is left

- In a cold start of 110 busy mirrors, shares alone were 4.3 to 4.9 copies and not 3. Probably holders with no ratings are passed over, and others fetch their shares again. A rating before the first
  transfer should mend that and the slow first change.
- The defragmenter rewrites a file that the next publish replaces, and compaction reads a whole pack for a few survivors. Each is 6% on the standard fleet, whose retention is 20 s.
- A mirror's periodic timers could share one tick.
- We didn't find why a small update is slower than 0.5.0's. Both make three requests for objects, and write each announced node by itself.
