# One tree, or stripes over every uplink

## The problem
A tree that forwards whole changes can only use an uplink that carries at least one stream. On the standard fleet that leaves the
50 Mbit/s relays, two in three of all relays, feeding only slow mirrors, and the 500 Mbit/s ones nearly full. It also gives each
mirror one parent to lose. A design that uses every uplink might be faster, and should degrade more gently.

## The rival
[`experiments/stripes`](experiments/stripes) deals a change's objects into stripes of equal bytes, in tree order, so that mirrors
which lack the same objects deal them alike. Each stripe has its own tree from the same planner. A relay spends its whole uplink on
one stripe and is a leaf in the others, and the stripes get equal totals of uplink. The origin feeds four mirrors in each, so it
still sends four copies. Announcements, verification, cut-through and failover are the product's. A swarm was not built: it needs a
protocol for saying who has what, and a round trip more for each decision.

The first version, with four stripes, had a p50 of 1.42 s and a p99 of 1.68 s. It filled the strongest relays first, as the tree
does. The second gave every relay a load in proportion to its uplink, and stopped fast links from racing a source that gave them
the planned rate: 1.16 s and 1.59 s. Eight stripes gave 1.07 s and 1.41 s, and are what is compared below.

## Numbers
`slipway-lab fleet --mirrors 60 --count 6 --warm-up 1 --settle 25s`, both designs on commit 9bcd56b, in pairs with the same seed.
The 32-core machine was shared and **heavily loaded**, so a gap of a tenth of a second means nothing, and a design that needs more
wake-ups may suffer more than it would on real machines. Lag is for links of 100 Mbit/s or more. CPU is for all 60 mirrors, with
clients. No session failed in any run.

| Fleet | Design | p50, s | p99, s | Origin's copies | Mirrors' cores | Load at start |
|---|---|---|---|---|---|---|
| Standard | tree | 0.99, 1.00, 1.03 | **1.16, 1.13, 1.13** | 4.11, 4.11, 4.11 | 1.67, 1.50, 1.41 | 127, 146, 107 |
| | stripes | 1.07, 1.16, 1.29 | 1.41, 1.62, 2.28 | 4.35, 4.33, 4.47 | 1.74, 1.50, 1.75 | 74, 184, 119 |
| `--kill-every 3` | tree | 1.03 | **1.30** | 4.19 | 1.30 | 105 |
| | stripes | 1.23 | 2.50 | 4.44 | 1.52 | 104 |
| The same, `--kill-signal STOP` | tree | 0.96 | **1.79** | 4.12 | 1.31 | 93 |
| | stripes | 1.17 | 3.14 | 4.42 | 1.56 | 127 |
| No 1 Gbit/s class | tree | 3.96 | 4.99 | 4.45 | 1.31 | 70 |
| | stripes | 3.70 | 5.42 | 4.61 | 1.79 | 153 |

The last three pairs ran once each. A second run of the tree with `STOP` gave 1.63 s.

## Why the tree stays
The tree's median is already the commit plus the 0.84 s that a 100 Mbit/s downlink needs, so spare uplink has nothing to buy. The
rest is reasoning, and was not profiled:

- A mirror is done when its slowest stripe is. With eight parents it samples the fleet's worst relay eight times, and when a tenth
  of the relays die, over half of the mirrors lose a parent and not a tenth.
- An object is passed on only when it is whole and verified. At an eighth of the rate, that wait is longer at every hop.
- A stalled stripe hides behind the seven that move, until they end.

## Wrong guesses
- I expected stripes to win clearly with no 1 Gbit/s class, where the sum of the uplinks allows a little over 2 s and a tree with
  two children each about 3.6 s. The tree came near its figure and stripes didn't come near theirs. It was a draw, in one run, under
  twice the load, with some leaves unmeasured in both. If fleets like that matter, repeat it on a quiet machine first.
- I expected stripes to lose less in a failure, since a dead relay holds only an eighth of a change. Lag counts whole versions.
- I expected the planner to be cheap at any size. At 2,000 mirrors in `slipway-lab simulate`, one plan held the register's lock for
  up to 223 ms, and a publish's acknowledgement takes that lock. Three quarters went on choosing backups among all relays. With a
  shortlist of 48 and cheaper comparisons, `BenchmarkReplan` fell from 181 ms to 45 ms. Choosing parents is still quadratic.

## What the tree's choice costs
It depends on the strong fifth of the fleet, and on knowing who they are. Later runs of the product showed two such costs:

- A 50 Mbit/s uplink was measured at 117 and given a fast child, which then took 1.9 s for every publish. A source is raced only
  below a quarter of the link's rate, so a relay that overstates by less than that keeps its children.
- A mirror listens to two sources, and hears nothing if both stall. So that a restarted origin would be heard, I had every watch
  return to its source when a bench ended. With `STOP`, the slowest mirrors then took 4.6 s and 4.5 s in two runs, ending just after
  the stalled relays woke, against 2.0 s and 1.7 s before. Now only an origin node is returned to (1.7 s, in one run), and a mirror
  asks a relay at random every 10 s, which limits the silence.
