# Races and hedges

**The problem.** [Holders](holders.md) mended a wrong plan by one rule: pass over a relay that is silent or slow, and cancel its requests. That failed in two ways.

- **It fired when nothing was wrong.** On 600 mirrors on real machines the routine p99 was 3.63 s, where the mesh had 3.00. Traces of every object showed why. A holder that still awaited one lost part was
  passed over at 0.7 s. The next in rank then fetched the whole object from the far origin on one cold connection, in 1.0 to 1.4 s, while the region waited for it. The first holder had had it since 0.85 s.
- **It didn't fire when most relays were bad.** Tricklers all look alike. A request that had begun was never moved while the mirror was starved, so mirrors sat on tricklers for a minute beside idle peers that held the whole version.

A model traced both, and made the changes. Unless a row says otherwise, figures are from the simulator, with the real scheduler and register. A fault's figure is the slowest mirror's lag, averaged over the seeds.
One run says little: a change of code redraws the losses and the victims, so means of 10 to 20 seeds move by a tenth, and by a third with 70% trickling.

## The roofline

A 100 Mbit/s mirror in `asia` has its first object at 0.47 s on real machines, and needs 0.87 s for the bytes. The median one finished at 1.5 s, counted from when the first mirror heard. Strong relays send 3.5 to 4.5 copies, which is
0.8 s of their uplinks. So there is room for a few objects twice, and not for many.

## When most relays are bad

Ten gigabit relays and three leaves, of which seven relays turn bad just before a 10 MB change. The third column has 56 mirrors in three regions. Each row adds to the last.

| | Trickling at 200 kB/s, s | Withholding, s | 70% of 45 relays trickling, s |
|---|---|---|---|
| Before | 11.0 (0.9 to 35) | 55 | Median mirror 40; three seeds of ten unfinished at 120 |
| **Hedges:** once the plan stalls, ask every peer in turn for what it has | 4.5 | 46 | 15 |
| A holder whose peers have been quick claims the rest as its share when hungry; the origin is first asked at 1.5 s | 4.4 | 4.0 | 17 |
| A far peer's hedge need only be as quick as a far connection is | 4.2 | 4.0 | 11 |
| That holder claims once no hedge has helped for 0.75 s | 3.4 | 3.2 | 9.5 |
| A relay that says "missing", and has given nothing, is passed over | 3.3 | 2.4 | 10 |
| With the races and the end game below | **3.7** (0.6 to 6.1) | **1.4** | **13 to 16** |

The origin sent 5.2 copies before in the first column, and 5.0 after. With 70% trickling it sends about 7, since tricklers claim too. Without the holder's claim the first column is 4.8 s, and up to 15.

With real processes, 20 mirrors and four gigabit relays that trickled from the start, three runs each on a very busy machine showed no difference: 3.4 to 7.6 s before, and 4.5 to 6.6 after.

**The cost.** In a fleet that is starved all over, a mirror receives 1.3 to 1.4 copies, where it had 1.08. It finishes as soon, in 3.5 to 4 minutes, and the origin sends 5.5 copies as before.

## The routine tail

The simulator had no such tail until it was given `--stalls`, which holds up a few bursts as repeated timeouts do. These have 210 fast mirrors, uplinks of at most 45 MB/s, and 5 or 10 seeds of 6 or 8 changes.

| | p99, s |
|---|---|
| Before: twice the loss, and 0.03% of bursts stalled | 2.28 |
| Requests race with their replacements; a relay's waiting counts half, and not at all while a holder awaits its own share; the last objects are hedged once the link is idle | 1.80 to 1.84 |
| That, with 1.5 times the loss and 0.1% stalled | 1.89 |
| And an object that has been on its way for two gaps is hedged while the link is still busy | **1.76** |

The three changes of the second row were made together. With everything on this page down to the frozen node, `asia`'s p99 on real machines was 2.11 s, for 3.68. That run had all of `asia`'s mirrors, and fewer elsewhere.

**A lane's bytes were invisible.** To save wake-ups a read waits for up to 220 kB, and the scheduler heard of none of it meanwhile. So a slow lane looked frozen. With that put into the simulator (`experiments/hidden-pieces.patch`), a starved fleet took 8.9 copies
for 5.4, and a mirror whose link had slowed took 107 s for 87. The meter now asks the socket how much is queued, which wakes nobody.

## A frozen origin node

A third of the push never came. Traces showed three more causes.

| A node and a tenth of the relays freeze | p99, s |
|---|---|
| Before: three changes | 6.6 |
| Races and the end game | 5.0 |
| Lost parts are asked for as the push ends, and never of a node that pushed nothing; holders ping the nodes, and move their streams | 5.3 to 5.4 |
| The first change alone, then | 6.05 |
| **A 429 for another holder's share no longer keeps a holder from asking for its own** | **3.5**; 2.3 to 2.8 in seven seeds of eight |

The third row moved the median from 1.97 to 1.38 s, and not the tail, which the last cause hid.

## What failed

| Guess | Result |
|---|---|
| Twice the lanes for the top levels; half as many again for feeders; lanes that are parked don't count | Within 0.05 s, either way |
| Requests of a lane's whole part; of one object | 1.90; 2.12, for 1.86 |
| Large objects first; asking for every lost part as the push ends | No change, again |
| Hedging a lane that is under half as fast as the usual one | No better, and it hedges at a holder that is merely the last to finish |
| The register doesn't call a region starved while any relay is quick | 13.0 s for 14.9 with 70% trickling, which is within the noise |
| Only strong relays as spares | When all the holders died, so had every spare: 31.7 copies in one seed, and 8.1 on average for 6.2 |
| Any holder stands in at once for one that is silent | 0.9 more copies in a starved fleet, whose full uplinks are silent too. It now needs a quick peer, or a small group. |
| Races with no end | A mirror whose link had slowed received 1.17 copies. They end after 1.5 s. |

`experiments/end-game-variants.patch` has the first three rows' switches.

Two tests had passed by the luck of their seeds. On other seeds a mirror whose link had slowed took up to 92.7 s, and links that freeze now and then cost up to 4.4 copies. In the first the origin's object
always lost its race, so the mirror never learnt its new rate. In the second, mirrors whose own links had stopped reported their relays as slow. Over 20 seeds those are now at most 89.2 s and 3.7 copies.

## A fix during a stage

On real machines a routine fix had a p99 of 4.8 to 6.9 s while a stage spread, and 2.4 without. A stage is sent last, so it may crawl, and a mirror took its pace for the link's. In a test of the scheduler, a version that followed 15 s of a stage
at 0.9 MB/s opened 4 lanes, where alone it opens 18. With the rate mended it opened 6: what the stage's cancelled requests had owed stayed on the relays' accounts, so each request was several times too large.
A stage now lowers no rate, owes nothing while it is overtaken, and rests relays only for stages. That this was the cause on real machines is an inference.

## The first change of a fleet with no ratings

It takes 4.1 s with 105 fast mirrors, for 4.5 before. About five of eight holders are weak, and each must send its share seven times or more, so the fleet is slow all over and nothing stalls.
Hedging whenever the plan gives under 6 MB/s made that 3.3 s, for 11% more bytes and half as many requests again. But a fleet that is short of CPU would then hedge all the time, and so would every slow link. It wasn't kept.

## The origin's copies from cold

Three cold starts of 600 mirrors on 32 cores, with about 14 MB, took 7.4 to 11.8 copies. A count of the replies by route gave:

| | MB |
|---|---|
| Holders' shares | 37 to 61 |
| Mirrors that their relays starved | 10 to 44 |
| Mirrors with no relay | 10 to 15 |
| The checkpoint, of 45 kB, to each mirror | 25 to 26 |
| Heads, announcements and the list | 4.7 |
| The rest: check-ins, headers and packets sent again | 20 to 50 |

**The ration was off.** It counted only listed relays, and a relay isn't listed until it has a version. It now counts those in plans too. In five runs each, by turns, `cd9b408` took 10.5 to 11.7 copies and `0500a55` 7.3 to 9.3, with a p99 of 7 to 17 s and 10 to 13. The target of 5 is still missed.
One earlier run of `cd9b408` took 4.9, and with 90 mirrors on five busy cores it took 1.4 to 2.7 where later builds took 1.6 to 6.9. We didn't find out why. The checkpoint grows with the fleet, and so its part with the square: fetching it from relays wasn't tried.
