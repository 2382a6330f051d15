# A whole fleet's first copy

## The problem

On [real machines](real-machines.md), 183 cold mirrors took 580 s, or 4.6 times a fast machine's own copy, against a target of 3. Nobody was measured until its copy was over, so
every relay got two children, and every branch ran at the pace of its weakest. The planner's cases for mirrors with a backlog had also multiplied, and one of them put mirrors under relays far behind them.

None of what follows ran on real machines. There are two stand-ins:

- **Uneven uplinks:** the standard fleet, whose relays send 50 or 500 Mbit/s. Volunteers are like this.
- **Uneven cores:** `--uneven 66` gives each mirror one rate for both directions, from 66 to 158 Mbit/s. The rented machines were like this, but TCP shares a queue otherwise than a kernel shares a core.

The simulation, with a byte sent costing 0.6 of one received and everything an eighth of the size, gives the old planner 536 s for the real 580.
**In that model the target is barely possible.** If every relay were full throughout, the fleet would need about 370 s, and the target is 378.

## Options

Simulated seconds until the last mirror has it, as means of six seeds. The real planner takes every check-in.

| Design | 183, uneven cores | 100, uneven uplinks; the floor is 84 |
|---|---|---|
| Two children each | 542 | 212 |
| [Learn uplinks from children's speeds](experiments/learnt-uplinks) | 595 | 149 |
| That design's moves, told the true figures | 428 | 95 |
| **One probe at the start of the copy** | 488 | 99 |
| And relays disregard leaves that could hang below them | 457 | 100 |

Learning failed because a slow transfer doesn't say whose link was slow. A child that drew on its backups made its siblings look like slow links, and one weak relay collected 14 children.
The third row showed that the figures were at fault, and not the moves.

**We had drawn the wrong lesson from the first campaign,** which was never to measure during a copy. The harm had come from a plan that moved mirrors without regard to how far each had got.
With that in the rule, a rough figure is much better than none. Mirrors that are catching up now have no seat in the plan, and each goes where it would finish soonest (`catchup.go`).

## What failed on the way

| Attempt | Result | Change |
|---|---|---|
| Moving to any relay that looks better | With real processes, 20 of 24 mirrors piled under the slowest top relay. It was measured last, and the assumed uplink beat every real one. | A mirror moves only to a measured relay. |
| Everyone below a bottleneck may move | 220 moves among 183 | Only the top of the branch does: 120, and as fast. |
| Seeking the highest rate | 447 s against 464, but a test's tree was 82 deep | Nobody seeks more than the fleet could give to all. |
| Trusting each mirror's real speed | 777 moves against 116, and 506 s against 467 | A speed counts only if it belies the links by 1.7 times. |
| An overloaded relay sheds its smallest child | 0 to 14 s better in 200 to 260 | Not worth its code. |
| Strong relays replace weak ones under the origin | Up to 5.3 copies: a top relay finished before the fifth had left, which then stayed | A finished mirror still counts. At most 4.4 in 96 runs. |
| Taking a standstill as a speed | When all 100 copies paused for 15 s, there were 102 moves, since those that had reported earlier looked faster | Such a report is ignored: 8. |
| Weighing the fleet at every check-in | 1.7 s of CPU a second at 2,000 mirrors | Less often in a larger fleet: 0.18 s, against 0.05 before. |

## Results

Simulated, on twelve seeds not used above: the mean of the last mirror's time, with its range.

| `slipway-lab simulate` | Before | Now | Moves | Most copies from the origin |
|---|---|---|---|---|
| `--mirrors 30 --cold 280MB` | 53 (37 to 85) | 35 (33 to 39) | 13, now 32 | 4.4, now 4.2 |
| `--mirrors 100 --cold 1GB` | 238 (182 to 361) | 107 (100 to 119) | 44, now 175 | 5.0, now 4.2 |
| `--mirrors 183 --cold 2.5GB --uneven 66 --send-cost 0.6` | 536 (459 to 601) | 471 (458 to 483) | 9, now 207 | 4.1, now 4.0 |
| `--mirrors 24 --cold 280MB --uneven 66` | 76 (69 to 84) | 73 (69 to 80) | 5, now 12 | 5.4, now 4.1 |
| 100 equal machines that start over 40 s (the roster was edited) | 212 (209 to 215) | 218 (212 to 223) | 15, now 41 | 4.5, now 4.0 |

With real processes, on a shared machine. Each figure is one run, in seconds until the last mirror on 100 Mbit/s or more, or until the last of all under `--uneven`.
The 36 ran in pairs side by side, and the others in turn, a few small changes before the final code. The flags are `--origins 1 --count 1 --change small --warm-up 0 --sessions 0`, and:

| `slipway-lab fleet` | Seeds | Before | Now | Copies from the origin |
|---|---|---|---|---|
| `--mirrors 36 --files 4000 --bytes 420MB`; the floor is about 38 | 4, 5 | 84, 81 | **48, 45** | 4.3, 4.2; now 3.4, 3.9 |
| `--mirrors 30 --files 3000 --bytes 250MB` | 1 to 3 | 50, 56, 39 | **32, 26, 28** | 4.3 to 4.5; now 3.9 to 4.4 |
| `--mirrors 24 --uneven 66 --await-slow --files 3000 --bytes 270MB` | 1 to 3 | 82, 93, 75 | 84, 68, 75 | 4.1 to 5.9; now 4.0 to 4.2 |
| `--mirrors 36 --uneven 66 --await-slow --files 5000 --bytes 550MB` | 4, 5 | 151, 151 | 155, 163 | 4.0; now 4.4 |

**So uneven uplinks are solved, and uneven cores are not.** The simulation's 12% did not show with real processes, and the target should be taken as still missed. Two faults of the probe
under one shared rate are not in the model. Top relays read a sixth of their uplink, since their own copies starve the burst, so the best machines lost their children. And the others read too high, since
sending takes from their own receiving, so chains formed through slow machines. Three remedies ran side by side, with 24 mirrors and 230 MB:

| Seeds 4 to 7 | Seconds | Copies from the origin |
|---|---|---|
| Before | 82, 75, 57, 89 | 4.7 to 5.6 |
| [A lopsided reading counts as typical](experiments/lopsided-readings) | 85, 70, 65, 103 | 4.0 to 4.1 |
| That, and a speed counts from 1.25 times | 80, 76, 59, 100 | 4.0 to 4.5 |
| That, and each hop costs 3% | 88, 80, 63, 83 | 4.0 to 4.1 |

None was kept. What is left to try is holding a mirror's own download during its burst, or having it report its core's idle time.

In one run of 24 on uneven cores, the two relays with most below them were frozen for 45 s and the leader for 12 s, about 20 s in. All had the tree after 88 s, with 4.2 copies from the origin.

## What it costs

- A first copy of over 200 MB has a second probe. Probes now also fall on relays that are copying, so in a small first copy a mirror receives 1.2 times the tree, and not 1.05.
- There are several times as many moves, about one or two a mirror.
- Where starts are far apart, an early relay can keep a third child, since those with room are too far behind.
- Routine lag is the same in the simulation. At 40 real mirrors the p99 was 1.09, 1.13 and 1.13 s against 1.13, 1.13 and 1.14. Two runs of another seed gave 3.0 and 1.6 s against 1.2. The first met four
  large imports on the same machine. In the second the publishes were slow to be acknowledged, for no known reason, and the spread after that took 0.94 s against 0.95.
