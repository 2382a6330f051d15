# Who feeds whom

## The problem

Parking requests at a relay that is known to get an object needs a plan of who gets what. A prototype had shown the gain with one *cell* in each region: eight strong relays, the holders, divide
the objects by rendezvous hashing, and every mirror asks each holder for its share. It had run on at most 112 mirrors. With 600 there are 54 strong relays in `eu`, and the obvious way on was a tree of such cells.

## The roofline

A 100 Mbit/s mirror in `asia` needs 0.075 s for the origin's first bytes to reach a holder, 0.06 s for one hop, and 0.83 s for 10 MB: 0.97 s from the acknowledgement.
There are 3.5 fast mirrors for each gigabit relay. At 500 Mbit/s a relay sends 3.5 copies in 0.58 s, and at the 320 Mbit/s that rented machines reach, in 0.91 s. So **uplinks are 70% to 110% full while
a change spreads, and any imbalance goes straight into the lag.** A routine change has only 62 objects. By hash, the busiest of eight holders has 1.55 times the mean share, and 2.2 times once in a hundred.

## Shapes

`experiments/cell-shapes` has the simulator's links and TCP, a model of lanes, and a planner that is told every link. Figures are the p99 in seconds from the acknowledgement, over
60, 30, 10 and 4 changes in the four columns. Differences under 0.05 s mean little, and in the last column under 0.1.

| Shape | 60 mirrors | 600 | 600, uplinks of 320 Mbit/s | 2,000 |
|---|---|---|---|---|
| Cells of 8 holders, each the parent of 6 | 1.34 | 1.71 | 2.35 | 1.89 |
| The same, each the parent of 3 | 1.34 | 1.74 | 2.48 | 1.94 |
| Cells of 4 | 1.34 | 1.60 | 2.32 | 1.75 |
| Cells of 8, with a file's chunks given to the holders in turn | 1.30 | 1.60 | 1.90 | 1.71 |
| Cells of 4, likewise | 1.30 | 1.53 | 1.95 | 1.66 |
| 8 holders and 16 relays that divide by hash; all others have 3 feeders, chosen for each object by hash | 1.35 | 1.58 | 2.21 | 2.22 |
| **The same, but any feeder's idle lane takes the next object** | 1.41 | **1.54** | **1.86** | 1.81 |
| That, with up to 64 holders | 1.40 | 1.52 | 1.95 | 2.37 |

In a first run of 12 changes at 600, cells of 24 gave 2.69, or 1.78 with chunks in turn, and cells of 2 gave 1.81.

Chunks in turn and feeders are about equal. Feeders were chosen because:

- A chunk's place then depends on its hash alone. By position, a chunk in two files has two places, and a relay can't judge a request without knowing which file is meant.
- Position helps only large files. Feeders also balance many small ones.
- A weak or bad feeder costs its followers one lane's objects, where a bad holder costs them its whole share. That makes trials of unknown relays cheap, which [ratings](relay-ratings.md) need.
- There are no cells to split and merge. A relay that leaves changes the plans of its dozen followers.

The experiment has only three levels, which is why it is slow at 2,000. The product adds levels, each three times the last. With 60 mirrors feeders cost a hop, so a region whose strong relays are all holders is one cell.

### Its constants

By the real scheduler and planner, at 600 mirrors with no slow ones, told the classes, over 11 changes. Each row changes one thing from 8 holders, 2 relays for each at the next level, and 4 feeders.
The run of those defaults themselves was spoilt by a slip in the script. With ratings learnt, on the same code, they gave 1.70 to 1.95 s from one change to the next.

| Change | Median | p99 |
|---|---|---|
| 4 holders | 1.30 | 1.82 |
| 16 holders | 1.20 | 3.37 |
| 3 feeders | 1.19 | 1.76 |
| 6 feeders | 1.21 | 1.76 |
| 1 relay for each holder at the next level | 1.23 | 1.77 |
| That level has feeders too | 1.24 | 2.06 |

So the optimum is flat, but for too many holders. In each the tail is the last level in `asia`, about 0.35 s behind its holders, who themselves finish at 1.15 s, mostly for lost packets on the way from the origin.

## Plans that disagree

Mirrors hear of a new plan up to 10 s apart. If each trusted its own view of the others' ranks, two could wait for each other.

| Option | Verdict |
|---|---|
| The register changes a rank in two steps | A frozen or restarted mirror keeps an old plan for any length of time. |
| Plans have numbers, and a relay waits only for the same or a later one | One number for the fleet changes every plan at every change. |
| **A request carries the asker's own place, and the relay compares its own** | Chosen. It needs no agreement at all. |

We thought that a proof, and it wasn't: [a request can outlast the places that it was judged by](bugs/v6-holders-wait-for-each-other.md).

Handing over mattered too. When every link changed class at once, in a model of 250 relays, the origin's copies for a change at that moment peaked at 12.4 and stayed over 6 for 18 s. Old holders kept their old plans until their
followers had left, so each generation fetched a copy. A holder that steps down now takes a level between the new holders and its old followers. Sampled each second, the peak became 5.9, and the mean over 20 s about 3.7. Between samples it reached 7.8.

## A cold fleet

Nothing is known, so about five of eight holders are weak. A mirror with no plan now waits until its region has stopped gaining holders, which takes 1 to 2.5 s. Without that the first holder has the whole share, the second half, and so on: 2.7 copies for each region, by arithmetic.

The p99 of a first copy of 10 MB, at 300 mirrors, on three seeds, with that wait included:

| While no relay is known to be strong | Seconds | Origin's copies |
|---|---|---|
| **The second level has feeders** | 6.7, 7.5, 8.9 | 3.9 to 4.4 |
| It divides by hash, as it does later | 8.0, 8.6, 9.0 | 4.0 to 4.5 |
| 16 holders | 7.2, 8.3, 9.5 | 3.9 to 4.6 |
| Levels that double | 8.0, 8.1, 8.8 | 4.2 to 4.5 |
| 8 feeders | 7.6, 7.8, 8.4 | 4.1 to 5.1 |

None is good: the mesh spread a first change to 600 in 2.9 s, though from cold it took 8.6 copies. A probe of each uplink before the first copy would mend it, and was not built, since it happens once in a fleet's life.

At 600, a whole region often stood still for 20 to 45 s on one object. Its holder had changed, the earlier holders and starved mirrors had used up the origin's ration of it, and all waited for the new holder, whom the origin refused.

| Remedy | p99 of the first copy, s | Copies in a starved fleet, where the limit is 8 |
|---|---|---|
| None | 17 to 31 | 5.6 to 8.4 |
| A ration of their own for holders | 9 to 46 | 6.3 to 8.4 |
| A holder insists once its peers have given nothing for 1.5 s | 8 to 13 | 7.7 to 10.6 |
| **Only if they have given three quarters of the job** | 8 to 14 | 6.7 to 7.9 |

## A fleet that is slow all over

With every uplink at 62 kB/s, every relay that is tried lags. The planner went through them one after another, and ended with four feeders for 48 mirrors. The origin's copies of 3 MB, over four to twelve runs:

| After also | Copies | Minutes |
|---|---|---|
| Counting an untried relay as a third of a strong one, and calling no starved relay slow | 5.8 to 10.3 | 3.6 to 6.5 |
| Setting ratings aside while most relays get under 0.5 MB/s | 5.6 to 8.4 | 3.0 to 5.1 |
| Letting late relays help, since the first four to finish had become the only feeders; and holders insisting | 5.7 to 9.9 | 2.8 to 4.6 |
| Keeping the holders as they were (dropped) | 6.3 to 14.2 | 3.5 to 6.7 |
| **Having every mirror ask the holders** | **4.5 to 6.1** | 2.7 to 5.0 |

The extra copies went to mirrors whose feeders had nothing to give for a minute, and who rightly gave up on them. We had guessed that moving holders caused them, and counting the ration's admissions by kind showed otherwise.

## The register's cost

Ten seconds of 2,000 relays took 0.54 s of one core, half of it in logarithms for the spares. Most are now skipped by a bound. Above 2,000 mirrors check-ins are spaced out, to 200 regular ones a second.

## The ration again

Two more stalls were the origin refusing the one mirror that all others waited for. Both are from the simulator, at 600 mirrors.

| A first copy of 100 MB, on two seeds | p99, s | Copies |
|---|---|---|
| Holders are rationed with the rest once the fleet is starved | 39.5, 26.4 | 4.1, 4.3 |
| **Each node gives holders three copies regardless** | 20.4, 20.2 | 4.7, 4.9 |
| Four | 19.1, 19.4 | 5.1, 5.4 |
| Holders are never refused | 19.5, 18.6 | 5.6, 5.3 |

With a tenth of the fast mirrors frozen the p99 had been under 1.8 s in two runs, and then was 12 s in one that froze a holder in every region. Those who stood in for them were more than eight, so they looked like a starved fleet.

| The second in rank asks as a holder | p99 with a tenth frozen | Copies in that first copy; in a starved fleet |
|---|---|---|
| Never | 12.1 s | 4.7; 4.6 to 6.7 |
| Whenever it has passed over the first | about 2 s | 5.4; 6.1 to 8.3 |
| **If it also has half of the job** | 1.8 s | 4.8; 4.8 to 7.6 |

Each change of code redraws who freezes, so the rows aren't of the same holders. The last row's froze three, in two regions.

## Results

By `slipway-lab simulate`, p99 from the acknowledgement, one seed. The mesh's figures had objects of 256 kB, and these 160.

| | The mesh | Plans |
|---|---|---|
| Routine change at 60, 600 and 2,000 mirrors | 1.5, 1.9, 2.1 s | 1.3, 1.7, 2.0 s; a few commits earlier 1.6, 1.8, 1.8 |
| The origin's copies at 2,000 | 3.5 | 3.0 |
| A tenth trickle, at 600 | 3.8 s | 1.8 s; 1.75 and 6.9 before the last change above |
| 100 MB at 600: a change; from cold | 12 s; 14 s and 8.6 copies | 10 s; 20 s and 4.7 copies |

With 0.2 s to acknowledge, 600 mirrors miss the target of 1.8 s by about 0.1 s in the simulator. What is left is `asia`'s holders waiting for lost packets. When a tenth freeze, up to three mirrors in 600 hear of the version
only at their next check-in, probably because all three relays that they listen to froze. The simulator lacks the pings by which a real mirror would notice.
