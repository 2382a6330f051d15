# A cold fleet and millions of small files

**The problem.** On 200 real mirrors, 0.8.0 took 582 s to copy 2 million files in 2.2 GB. A link of 100 Mbit/s needs 175 s, and the same mirrors take large files at 11.7 MB/s.
Whole regions moved together at 4 to 6 MB/s, with their hosts half idle. A model traced that, and made the changes.

The layout is [the full-size one](experiments/full-size), "overload": 48 gigabit relays on two cores each, 12 gigabit leaves, and 108 mirrors on 100 Mbit/s, three to a host of three cores.
[The trace](experiments/cold-start/add-trace.py) has each job, each source's lanes and each relay's rating, and CPU profiles. **Every row below is one run.** The machines' speeds differ by up to two times, and vary.

## Five causes

| What the trace showed | Why | Change |
|---|---|---|
| For 100 s next to no content was asked for | Requests for manifest nodes took every lane, and mostly waited. Each mirror asked for nodes in the order of its own arrivals, so up to 6,000 a second were answered "missing". | Content has lanes of its own. The prefetcher takes results in the order in which it asked, so mirrors agree, and a long list may wait 8 s. |
| The origin rated nearly every gigabit relay at 1 to 10 MB/s, though each had sent 30 to 50. Regions had 1 to 8 holders, some weak, and changed them every few seconds. | A relay is rated by its bytes over the time that an object was on its way. A node's size is guessed as 128 bytes and is about 400, so a request that was only waiting always seemed to be in the middle of one. | Objects of under 14 kB are never on their way. |
| The slowest holders were 70% idle, and asked for 37 objects at a time | A request has one holder's share of one step: a sixteenth of 1,024 objects. The lead of 16,384 objects was 18 MB, so the scheduler took the transfer for a short one that was always about to end. | Past 16,384 objects the walk says that more is to come. Steps have 4,096, the lead is 49,152, and a region has four holders. |
| Each holder had passed over 9 to 14 of the others | A holder fetches its share only as far ahead as it walks, so one is often seconds behind. Its share then went to the next in rank, who lacked it too. That kept the lane waiting, with its own share behind, so it was passed over in turn. | A relay that answers gets 5 s, at most two holders rest at once, and hedges come 3 s later. |
| The collector took 30 to 60% of a core on holders | 4,096 goroutines each waited for one object, and every request that waited for the store held a buffer of 512 kB. Each change of plan ranked every holder three times for every wanted object. | The store notifies a channel. Small objects borrow no buffer, and a route ranks each relay once. |

The simulator showed a sixth. An origin node refuses the few objects that it has sent three times, and the holder then asked it for none of its share for 5 to 10 s. With three nodes paused, its region stood still. The pause is now 0.2 s.

Large files meet none of this. Their lead is 512 MB, so every share is in the region long before it is wanted.

## On real machines

| 2 million files | Rate of the median mirror, MB/s | Half, 90%, last, s |
|---|---|---|
| Before | 1 to 2 for 100 s, and then 4 to 5.5 | 564, 575, 577 |
| [Lanes apart, the wider lead and the larger steps](experiments/cold-start/wider-lead-alone.patch) | **About 3** | Stopped at 200 s |
| And patience with holders, and nodes in one order | 2 to 6, as the ratings came and went | Stopped at 300 s, and no further than before |
| **All the changes** | About 9 | **249, 287, 328** |

So the first two attempts were no gain, and the first was a loss. Later turns had a smaller tree. Each row adds to the last, but for the two at the end.

| 600,000 files in 0.7 GB; the limit is about 55 s | Last in `eu`, `us`, `asia`, s | Half of all |
|---|---|---|
| 0.8.0 | 139, 157, over 190 | |
| Those changes, and the short pause after a refusal | 104, 160, 160 | 158 |
| Right ratings, and no goroutine for each object | 96, 116, over 136 | 131 |
| Four holders | 87, 101, 118 | 101 |
| **Requests of 56 kB to a distant origin, not 14** | **87, 98, 115** | **96** |
| That with six holders | 87, 105, 123 | 98 |
| That with four, a lead of 32,768 and steps of 2,048 | 99 in `eu`; `asia`'s median was 124, for 107 | 111 |

In the last three rows the origin sent 3.3 to 3.5 copies. [The switches](experiments/cold-start/switches.patch) of those runs differ from the product in two ways. It keeps eight holders in a starved region, and has four only once the version is older than a round of check-ins.

## In the simulator

[A patch](experiments/cold-start/simulator.patch) gave it steps and a lead. An object there has 12 kB and stands for eleven, each request meets 30 ms of delay at its server, and gigabit relays send 35 MB/s.
It then showed `asia`'s 4 MB/s. These have 500 MB, whose floor is 41 s, and one seed unless there are two figures.

| Each alone | Median mirror, s | The last |
|---|---|---|
| Before | 62.9, 62.0 | 120, 113 |
| Saying that more is to come | 61.0 | 73 |
| That, and two lanes at each holder | 59.5 | 68 |
| Steps four times as large | 64.0 | 86 |
| Three times the lead | 66.0 | 83 |
| Both of those | 57.6 | 75 |
| All | 50.3, 51.3 | 59, 58 |

With large objects, 120 mirrors and two seeds, a change of 250 MB takes exactly as long as before. A first copy of as much ended after 29.7 and 43.9 s, for 32.2 and 46.2.

**The simulator misled us.** The table's last row is the build that was a loss on real machines. It has no manifest nodes and no CPU, and so neither the wrong ratings nor the collector.
With pauses and slow hosts added, and two thirds of the holders passed over once, it did show the lasting jam: 3.7 MB/s in `us` without the patience, and 7 to 8 with it. Four or eight lanes at each holder, and twice the connections to the origin, gained nothing clear.

## Wrong guesses

- **That the lead was too short.** It was, but a longer one alone let holders drift further apart, pass each other over more, and route three times as many objects again.
- **That nodes only cost their first 100 s.** While they flowed they ruined the ratings. When they were spread over the whole copy, so was that. The first trace had shown it: regions found their 16 holders just after the last node came.
- **That 18 mirrors on five cores would show anything.** They were short of CPU from the start.

## What stands in the way

**CPU.** With a right plan `eu` and `us` run at 9 to 10 MB/s, and `asia` at 7.5. Its holders' hosts are then 0 to 4% idle. About two fifths of a holder's process goes to serving, mostly an index lookup and a read for each
object and follower. The collector takes a quarter of a core, and the tunnelled network about a core. The first 30 s run at half the rate, while the origin finds the strong relays.

Not tried: serving recent objects from memory, requests that span steps, and a holder that fetches its share further ahead than it walks.

**The cost.** A distant mirror holds about 15 MB more of wanted objects in such a copy. A holder that withholds or trickles there is borne for 5 to 10 s, and a third such holder until the origin or a hedge gets past it.
Followers no longer rate a relay by small objects, so a weak relay may feed others until the first change of large ones.
