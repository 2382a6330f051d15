# Holders on real machines

## The question

On one machine 600 mirrors are short of CPU, and 100 on the Internet fleet are too: the lab delivers a fifth of their packets late. The simulator has no CPU, disk or real TCP.
So neither can say whether [holders](holders.md) beat the mesh, which is already deleted, once each mirror has cores of its own. Nor has release day ever had more than eight mirrors.

1. What is the routine p99 with 600 mirrors on lossy paths, against 0.5.0 on the same machines? Where does the rest of the time go?
2. Does release day hold there: 400 builders, ten times the clients, and the leader and a tenth of the relays killed?

The smallest cluster that has the headline's 600 mirrors is 256 machines. [The scripts](experiments/real-machines) were first rehearsed on 24.

Hosts ran CUBIC with 1,500-byte packets. Their network is tunnelled, which takes most of a core and holds a relay to about 45 MB/s. The tree had 2,000 files. A model ran everything.

## The first answer: a better median, and a worse tail

| 600 mirrors, routine changes, one run each | Publishes | p50, s | p90 | p99 | p99 in `eu`, `us`, `asia` | CPU a publish: gigabit relay; 100 Mbit/s | Origin's copies |
|---|---|---|---|---|---|---|---|
| 0.5.0's mesh | 20 | 2.39 | 2.82 | 3.00 | 2.36, 2.94, 3.05 | 0.30 (most 1.20); 0.26 | 3.9 |
| Holders, at `cd9b408` | 35 | 1.56 | 2.26 | **3.63** | 2.58, 3.80, 3.68 | 0.30 (most 0.45); 0.17 | 4.3 |

With the leader and a tenth of the relays frozen, the survivors' p99 was 6.4, 10.6 and 8.6 s. The rehearsal's 27 mirrors had a p99 of 1.53 s, as on one machine, and the simulator gave
1.7 s after the acknowledgement for 600. So **neither had shown the fault, and deleting the mesh before this run was too early.**

A [throwaway trace](experiments/real-machines/trace.patch) noted each object's arrival at each fast mirror. Following the last object of the slowest mirrors back to the origin showed why.

| From when the first mirror hears, in ms | `eu` | `us` | `asia` |
|---|---|---|---|
| Every object is on some holder | 250 | 470 | 850 |
| The median holder has all | 950 | 1,110 | 1,560 |
| The median relay below the holders has all | 930 | 1,060 | 1,360 |
| Mirrors that feed nobody: median; p99 | 1,150; 1,610 | 1,320; 2,360 | 1,670; 3,520 |

- **The push was never the problem. Mending was.** At about 700 ms a holder that still awaited a lost part was passed over, and the requests that waited at it were cancelled. The next in rank then fetched the
  whole object from the origin, over one cold and lossy connection, in 1.0 to 1.4 s. The region waited for that, though the first holder had had the object since 850 ms. In `asia` this happened to 3 to 19 objects
  a publish. In the one publish in which it happened to one, the p99 there was 1.8 s.
- One object that was stuck on one connection was asked for again only after 1.5 to 2.4 s, while three other feeders had it.
- A frozen origin node's third of the push never came, in any publish of the freeze.

We first blamed the plan too, since holders finished after their followers and plans seemed to change often. Counting showed otherwise: every strong relay sent 3.5 to 4.5 copies, and a mirror changed a feeder once in six publishes.
But 3.7 copies are 0.8 s of such a relay's uplink, so there is little slack anywhere.

## Release day collapsed

With 400 builders, 1 GB and origin nodes in three regions, at `cd9b408`:

- The builders took 118 s, and **a 10 MB fix waited 109 s behind them.** The far followers copied 9 MB/s, in the log's order.
- Fifteen versions then came within 40 s, as the stage began to spread and the leader and a tenth of the relays were killed. **The fleet never recovered.** Three minutes later half of the fast mirrors were
  10 to 20 versions behind, each crawling through another superseded target. The origin had sent 26 copies, and no mirror held the stage.
- Clients were unharmed: none of 49,062 sessions failed, at 800,000 an hour, and the p99 was at most 2.4 s. That is the first showing of ten times the clients, though with an index of 1 MB.

## Our mistakes

- We deleted the publisher's results of the first run before seeing that they hadn't been copied, and had to run it again for the traces. The second campaign made the same mistake.
- In that run the clients started before the import had ended, so 40 of their 5,594 sessions failed, and by the rules it doesn't count. In the traced run none of 3,340 failed.
