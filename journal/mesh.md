# From a tree to a mesh

**The problem.** 0.3.0 was tuned with BBR, no loss and 60 kB packets. With CUBIC, 1,500-byte packets and a little loss, its p99 was 14.7 s on 248 real
machines and a plain BitTorrent swarm's 3.8. On the 80 machines used here it was worse still, 28.5 s, all of it in `asia`: each mirror pulled
10 MB over three connections from one parent, and one connection at 150 ms and 0.5% loss carries about 200 kB/s.

Unless a table says otherwise, figures are from 80 real mirrors of the [Internet fleet](../docs/internals/lab.md#the-internet-fleet), with a tree of 500 files and the
32 MB index, and no clients. Each is one run of 4 to 8 publishes, so a p99 moves by about 0.1 s between runs, and a median by 0.04.
[The page of earlier figures](earlier-figures.md#the-fleet) has the runs on 248.

## The roofline

For a 100 Mbit/s mirror in `asia`, in seconds:

| Stage | The links allow | These machines allow | Why |
|---|---|---|---|
| Acknowledgement | 0.08 | about 0.25 | A tunnel carries 70 to 90 MB/s a hop ([acknowledge](acknowledging.md)) |
| The announcement reaches a seed | 0.075 | 0.075 | |
| The seed asks, and its first objects arrive | 0.15 | 0.15 to 0.3 | Half of all 160 kB objects lose a packet |
| Its offer, a request, and the first bytes | 0.06 | 0.1 | |
| 10 MB | 0.84 | 0.95 | One core: see below |
| Sync and switch | 0.01 | 0.02 | |
| In all | 1.2 | 1.55 to 1.7 | |

**A one-core mirror is short of CPU, not of link.** While it received, sampled every 100 ms, it was never idle: the tunnel took 42% of the core, the
host's own work 25%, and Slipway 22%. A two-core relay with a 500 Mbit/s uplink sent 35 to 40 MB/s at best. We found this only after two rounds of
widening windows had made things worse. From then on every packet and request counted as a cost.

## The small changes first

Each alone, on 0.3.0's tree (`experiments/improved-tree`). Bytes are what a 100 Mbit/s relay received, over the change's size.

| Design | Median | p99 | p99 in `eu`, `us`, `asia` | Bytes |
|---|---|---|---|---|
| 0.3.0 | 2.17 | 28.5 | 3.0, 5.1, 34.9 | 1.35 |
| 64 connections, an object on each | 3.02 | 5.7 | 4.1, 3.8, 6.6 | 1.41 |
| Asking again for what takes over a second | 2.45 | 21.0 | 3.7, 5.6, never | 1.51 |
| Drawing on the backups from the start | 2.57 | never | 3.0, 4.7, never | 1.43 |
| All three | 2.90 | 4.4 | 4.0, 3.8, 5.0 | 1.99 |
| The swarm | 2.63 | 3.5 | 2.9, 3.0, 3.7 | 1.22 |
| The mesh, as first written | 2.35 | 2.9 | 2.9, 2.9, 3.0 | 1.10 |
| **The mesh, tuned** | **1.57** | **2.2** | 1.9, 1.9, 2.3 | 1.08 |

More connections cure the far path, and spoil the near ones: all of a change's objects then arrive together at the end, so nothing can be passed on
early, and each level of the tree costs a whole transfer. The best tree was behind the swarm and took twice the bytes, so it was not run on the other rows.
Warm connections were not tried alone on the tree: at 6 s between publishes its connections were warm already.

No mix of the two was built. The mesh keeps the tree's best part, an announcement that is pushed with its manifest nodes, and seeds take the place of its top level.

## The design, and what was set aside

| Question | Chosen | Set aside |
|---|---|---|
| What is a piece? | Parts of an object's stored bytes, checked as a whole | Smaller chunks: five times the index, and no sharing with stored trees. Ranges of plain bytes: no compression. |
| How is the origin spared? | Each seed has an arc of the hash ring | Random shares leave 27% of a region's objects unfetched at 1.3 copies. Dealing by the origin needs state on three nodes, and a list of every object in a first copy. |
| How does a mirror learn who has what? | A stream of four-byte hints, and a probe for peers that are far ahead | Bitmaps need a numbering that all targets share |
| Who finds a liar among parts? | The object is fetched again whole, and compared | A hash for each part: a new format |
| Push to seeds? | No | Parked requests would save 0.15 s in `asia`, with a second transfer path. It is the largest gain left. |
| Spread before the commit? | No | It would save about 0.2 s, but send out bytes that may be refused, such as a leaked key |

## What each change gained

In the order made. The first mesh had the two rows marked * wrong.

| Change | Median | p99 | Note |
|---|---|---|---|
| The first mesh | 2.05 to 2.35 | 2.8 to 2.9 | |
| Rate relays by what they serve *; a window of rates, not bytes; a random start in each batch | 1.66 | 2.6 | Made together. The last is measured alone below. |
| One-part requests for a far seed's share; giving way to a quicker peer; smaller requests near the end * | 1.57 | 2.26 | Alone below |

Then each was switched off by itself, or another value tried, in runs one after another:

| Against 1.57 and 2.26 s | Median | p99 | `asia`'s median and p99 | Kept |
|---|---|---|---|---|
| A seed's share in requests of three parts | 1.59 | 2.27 | 2.02, 2.32 (1.95, 2.28) | One part: 0.07 s in `asia` |
| No giving way to a quicker peer | 1.59 | 2.49 | 2.02, 3.05 | Giving way |
| Far peers only for the first third of a change | 1.58 | 2.39 | 1.89, 2.64 | No gain |
| Requests of two round trips, however near | 1.60 | 2.40 | 1.92, 2.43 | 80 ms |
| Requests of 120 ms | 1.60 | 2.34 | 1.95, 2.55 | 80 ms |
| A window 0.7 times as wide | 1.54 | 2.33 | 2.00, 2.38 | No gain |
| A window 1.5 times as wide | 1.62 | 2.33 | 1.99, 2.47 | Worse |
| Asking again a fifth sooner | 1.54 | 2.30 | 1.92, 2.42 | No: 1.12 times the bytes |

`asia` has only three strong relays among 80, against ten among 248. So the far region was then made the largest, with seven:

| Against 1.57 to 1.64, and 2.10 to 2.28 s | Median | p99 | The far region's | Kept |
|---|---|---|---|---|
| Whole objects, no parts | 1.66 | 2.23 | 1.81, 2.29 (1.73, 2.12) | Parts: 0.1 to 0.17 s |
| Never asking again | 1.68 | 2.63 | 1.88, 3.32 | Asking again: 0.5 s |
| No random start | 1.75 | 2.80 | 1.88, 3.02 | The random start: 0.7 s, the largest single gain |
| Waking for each packet of a part | 1.69 | 2.25 | 1.84, 2.42 (1.80, 2.36) | Once a part: 0.05 s at the median |
| Eight peers, not twelve | 1.64 | 2.19 | 1.78, 2.24 | Nine. Weak relays pay for relaying with their own copy. |
| That, and the queue judged by the least of eight replies | 1.62 | 2.10 | 1.77, 2.18 | Yes, though within noise |
| That, and offers every 15 ms, not 4 | 1.62 | 2.21 | 1.81, 2.21 | 10 ms |

How many seeds was decided in the simulator, since 80 machines have too few relays to show it. From the acknowledgement, with 600 mirrors, the p99 was
2.5 s with 12 seeds a region and 2.0 with 32; on later code it was 1.7 to 1.8 with 64. Having each mirror follow five seeds, not two, gave 3.3: a few seeds'
uplinks were the bottleneck, not the number of hops. The cost is that one relay's coming or going moves every arc in its region a little.

A client starts with a window six times as wide. On real TCP at 90 ms, 2.4 MB in 25 files then took 0.72 s, not 0.97, and the 32 MB index 1.86, not 2.26.

### Weak seeds in long transfers

When the simulator was made to space its offers as mirrors do, three tests of a 120 MB transfer failed. Over eight seeds, 21 of their 72 runs broke a limit, and an undisturbed run took anything from 10.8 to 13.3 s
and 2.8 to 3.8 copies: the tests had been passing by luck. Means of all 72:

| Change | Seconds | Copies | Runs over a limit |
|---|---|---|---|
| None | 13.8 | 3.30 | 21 |
| Offers at most 40 ms apart, not 100 | 13.7 | 3.28 | 16 |
| The same with 20 ms | 13.6 | 3.32 | 19 |
| A seed waits 0.8 s before widening its share, not 0.5 | 13.9 | 3.26 | 19 |
| What a relay has served fades with a half-life of 4 s | 14.2 | 3.06 | 12 |
| The same with 15 s | 14.5 | 3.03 | 20 |
| 40 ms and 4 s | 14.0 | 3.05 | 10 |
| 40 ms and 2 s | 14.0 | 3.14 | 14 |
| **The bar for a strong relay set by the best quarter, not by the next one down** | **12.0** | **2.78** | **0** |
| That, with 40 ms and 3 s | 12.0 | 2.76 | 0 |

We first blamed relays that became seeds in mid-transfer, tuned the constants above, and judged the tests by the mean of eight runs. An independent check called that looser, which it was.
Printing each mirror's progress by the second then showed the cause. Of twelve relays three had a gigabit, the bar was the fourth best, and so all twelve were seeds. **The whole fleet, gigabit mirrors
included, moved at the pace of the weakest seed's uplink.** With the index off by one no longer, the original tests pass on all eight seeds, and the tuned constants gain nothing, so they went.
The weakness stays wherever under a quarter of a small region is fast. Arcs in proportion to each seed's rate would cure it, and were not built.

## What 248 machines showed

The p99 of 100 publishes was 2.48 s and the median 1.67, against 2.2 and 1.57 on 80. Gigabit relays sent five copies each and filled both cores. The worst mirrors were gigabit relays in `us`, probably
those that clients favour; with clients choosing their own mirrors the worst lag fell from 5.2 s to 2.6, though in only nine publishes.

**Seeds wear away.** At first 49 of the 50 gigabit relays were seeds. After kills, freezes, a cut and busy spells, 35 were, each sent 6.4 copies, and the median was 2.1 s whatever the loss. A relay is rated by what it
has served, and one that isn't strong is on few lists, so it never serves enough to return. We looked for a cure in what relays receive at, but in `eu` the lost ones read 11 to 16 MB/s, the seeds 12 to 22, and the
100 Mbit/s relays 9 to 16. The cure is probably for a mirror to remember, on disk, the best rate at which it has sent, and to be tried again at that. It was not built.
No short run could have shown this: each began with a fresh fleet.

## Wrong guesses

- **That a mirror's download rate tells its class.** While a change spreads, a gigabit mirror receives at 100 to 190 Mbit/s and a 100 Mbit/s one reads 70 to 134,
  since the change isn't there yet to be had. Weak relays became seeds, and held objects for a second. What a relay has served differs sixfold.
- **That links were idle for want of window.** They were idle for want of CPU.
- **That a source's connections share what one has learnt.** Requests grew to 170 kB, and one went to a cold connection at the very end.
- **That bytes from peers prove a supply.** With no working seed, starved mirrors traded the few objects that each had fetched, and began their wait again: 6.5 s, not 3.
  Letting a burst count for only a moment then broke the case of peers that all trickle, until it could also be spent faster than time passes.
- **That a stalled peer can be forgiven after two seconds.** Its requests were still stuck, and its old speed kept the origin out: 10 s in one run of ten.
- **That a trickler loses its requests with its place.** Its own queue had raised its round trip, and so its deadline. One run in three of a long copy ended 6 s late.
- **That a margin on rates would hold the seeds still.** It did on 80 machines and in the simulator. While 248 made their first copies, relays crossed it several times a second.
  Each crossing moved every arc, and each seed kept all its old arcs until the moves stopped, which they never did. The shares added up to 81 rings, not 3, the origin sent 25 copies, and
  the fleet copied at 8 MB/s. In a test of the register with such noise, the shares were 60 rings. Dividing the ring less often and limiting how long old arcs are kept gave 5.3, and
  holding back spares 4.3. On the machines that doubled the pace, but left 20 rings: a seed that moved far held all of the ring on its way. With far moves made in two steps the test has 3.3
  and the machines had 4.1. Making every move in two steps, or keeping the seeds in order round the ring, cost a small fleet's cold start over a copy more.
- **That the origin's load then set the pace of seeding.** Its copies fell from 18 to 4.5, and the pace stayed at 16 MB/s. All 248 mirrors stayed within 0.1 GB of each other, and one-core
  mirrors were 60 to 100% busy. We suspect that all waited for the slowest seed's arc, as they did in the simulator above: up to 100 relays were seeds, and only 50 had two cores.
- **That one scheduler would be as quick near at hand.** A cold copy from one source took three times as long, until it stopped scanning objects for which no source had room.

## What it costs

- Connections: a strong relay holds 500 or more, where it had 100, and the origin a few thousand.
- Requests: about 200 for a routine change, where there were 3. A leaf's CPU for one rose from 0.18 to about 0.25 s.
- It has more rules than we hoped. [scheduler-rules](scheduler-rules.md) has each, with its test, and those that have yet to show a gain.
