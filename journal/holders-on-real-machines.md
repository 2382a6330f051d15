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

## Mending the tail, on 103 machines

The fault needed a full group of holders on a lossy path, and nothing else of the fleet's size. So the next runs kept all of `asia`, and about a quarter of the rest: 217 mirrors, on 264 cores in place of 614.
[Hedges](hedges.md) has the design, and what each part gave in the simulator.

| 16 publishes, one run each; ms from when the first mirror hears | Mirrors in `asia` that feed nobody: median; p99 | With the leader and a tenth of the relays frozen: p99 from when it was due, s |
|---|---|---|
| Passing over cancels (600 mirrors) | 1,670; 3,520 | 6.4, 10.6, 8.6 |
| It races, the end is hedged, and streams leave a silent node | 1,610; 2,170 | 4.1, 5.2, 4.8 |
| A slow lane is hedged early, and the commit doesn't wait for a silent node | 1,450; 1,930 | 3.4, 3.7, 2.1 |

What is left there is a holder's uplink: an object that it has at 500 ms can take until 1,600 to reach the next level. So we tried to unload the holders, with [a switch](experiments/real-machines/plan-variants.patch)
that changed every 13 publishes in one run. The first three after each change aren't counted.

| `asia`, s after the acknowledgement, in each turn | p50 | p99 |
|---|---|---|
| As it is | 1.44, 1.40, 1.53 | 1.73, 1.67, 2.06 |
| Holders feed only the next level | 1.59, 1.40, 1.36 | 1.97, 1.79, 1.71 |
| That, and the next level is half as large | 1.46, 1.41 | 1.80, 1.71 |

Neither gains more than the turns differ, so the plan stays. The region's 24 gigabit relays must send 84 copies, which takes them 0.8 s however it is divided. To go lower, the uplinks of the 100 Mbit/s
relays would have to help, which is a fifth more, or the first hop would need parity.

## Mending release day, on the same 103

| One run each | `cd9b408`, 600 mirrors | [Uploads in pieces, fixes first](far-uploads.md), and [bursts](bursts.md) | And every follower gets a fix at once, and [a stage isn't evidence](bugs/stage-lowers-ratings.md) |
|---|---|---|---|
| The last builder, s | 119 | 30 | 24 |
| A routine fix with nothing else going on: p99, s | | 3.5 to 4.2 | 2.4 to 3.0 |
| All fixes: p50; p99, s | never | 2.9; 6.8 | 2.1; 6.1 |
| The stage's share of a 100 Mbit/s link | 0 | 0.54 | 0.69 |
| The release, where it was held: p99, s | never | 4.3 | 2.9 |

We took the slow acknowledgements in the second run for the stage's doing. They were exactly the 77 s in which the lead was away from the publishers.
With fixes no longer held up, no burst of versions came again, so these runs don't show that the mirrors' part of the collapse is mended.

## The second answer, with 600 again

[The page of earlier figures](earlier-figures.md#real-machines) has the figures: a p99 of 2.12 s over 100 publishes, and a release day that finishes. So real machines now agree that holders beat the mesh. What is left, largest first:

- **A routine fix while a stage spreads** has a p99 of 3 to 6 s, with an acknowledgement of 0.85 s. Keeping the stage's pace and debts out of the version took the median from 3.9 s to 2.7, in fleets of different sizes, and left the tail. We have no trace of it.
- **After the kill `asia` won the election,** in both runs, and led until `eu` was back. Acknowledgements took 1.9 to 3.0 s meanwhile. `us` would have been nearer.
- The first fix among the builders is served in 1 to 2 s, but acknowledged only after 3.6 to 4.7.
- A stage moves at about 8 MB/s on every class of link, so something at the top paces it. One killed mirror was 103 s late with a version.
- A release that is already held takes 1.3 s after its acknowledgement, where a small fix takes 0.4.
- An origin node uses half as much CPU again as 0.5.0's, probably for its pushes.

## Our mistakes

- We deleted the publisher's results of the first run before seeing that they hadn't been copied, and had to run it again for the traces. The second campaign made the same mistake, and we made it once more, with release day's traces.
- In that run the clients started before the import had ended, so 40 of their 5,594 sessions failed, and by the rules it doesn't count. In the traced run none of 3,340 failed.
- In the last release day the clients stopped about 20 s before the landing, since the stage took longer than we had allowed. So no client read the release there.
