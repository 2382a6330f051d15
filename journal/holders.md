# From a mesh to holders

**The problem.** In [the mesh](mesh.md) a mirror learnt afresh for each object who had it, and then asked. It was switched in about 60 times an object, and a routine
publish cost it 0.26 s of CPU, of which hashing and writing were a tenth. Worse, lateness made requests smaller, so a fleet that was short of CPU spent more of it: 600
mirrors on 32 cores couldn't keep up with a publish every 6 s. And the far region started late, since it asked the origin and then heard offers and asked again.

A model's study of 0.5.0 proposed the design, and tried it in a throwaway prototype: settle beforehand who will hold each object, and park requests there. This page is about
moving the bytes. [The register](../docs/internals/register.md) says who feeds whom.

Unless a row says otherwise, figures are from 24 mirrors of the [Internet fleet](../docs/internals/lab.md#the-internet-fleet) on eight cores of a busy machine, with Reno and no clients.
Each is one run of 8 to 12 publishes, so a median moves by 0.03 s, the worst lag by 0.2 s, and CPU by a tenth. "Told" marks runs in which the register was told each relay's class,
so that a change to the data path could be seen by itself.

## The roofline

| For a 100 Mbit/s mirror in `asia` | Seconds |
|---|---|
| Acknowledgement | 0.08 |
| The push's first parts reach a holder | 0.075 |
| The announcement reaches the mirror, it asks, and its lanes leave slow start | 0.10 |
| 10 MB | 0.84 |
| In all | 1.10 |

A bare program that receives, hashes, writes and sends on at 100 Mbit/s takes 3.5 s/GB. With every slower link full, the uplinks leave a gigabit mirror 0.23 to 0.29 of its own.

## The small change first

While over 16 MB is wanted, ask a peer for at least 500 kB (`experiments/mesh/larger-requests.patch`). Two runs each, alternately, of 150 MB:

| | CPU, s/GB | Share of a 100 Mbit/s link; the worst | Of a gigabit link |
|---|---|---|---|
| The mesh | 16.9, 17.1 | 0.90, 0.89; 0.84 | 0.23, 0.22 |
| Larger requests | 12.3, 11.9 | 0.86, 0.83; 0.77 | 0.29, 0.26 |

It saves three tenths of the CPU, but a large request to a weak or far peer sets the tail, and routine changes gain nothing. It went with the mesh.

## What each change gained

| Routine change | Median lag in `eu`, `us`, `asia` | Worst | CPU a publish, s | Origin's copies |
|---|---|---|---|---|
| The mesh | 1.15, 1.40, 1.71 | 2.11 | 0.263 | 3.26 |
| All but the push (told) | 1.01, 1.21, 1.69 | 4.17 | 0.129 | 3.69 |
| With a push whose streams are never renewed (told, under `perf`) | 1.09, 1.11, 1.34 | 1.74 | 0.119 | 3.11 |
| **All (told), two runs** | **1.07, 1.11, 1.29; 1.04, 1.08, 1.32** | 1.51; 1.56 | 0.107; 0.106 | 3.12 |
| *Then each alone:* | | | | |
| Requests of a lane's whole part, not half | 1.07, 1.15, 1.38 | 1.80 | 0.097 | 3.13 |
| A third more lanes | 1.06, 1.12, 1.27 | 1.56 | 0.106 | 3.12 |
| 384 streams for a lone holder, not 192 | 1.05, 1.10, 1.29 | 1.51 | 0.110 | 3.17 |
| Asking for lost parts as the push ends, not after a silence | 1.03, 1.10, 1.29 | 1.89 | 0.112 | 3.13 |
| Large objects first (`experiments/large-objects-early.patch`), two runs | 1.02, 1.09, 1.27; 1.03, 1.10, 1.35 | 1.55; 2.31 | 0.101; 0.110 | 3.12 |
| The same code without it, in turn with those | 1.03, 1.08, 1.29; 1.03, 1.06, 1.26 | 3.36; 1.55 | 0.113; 0.104 | 3.12 |

None of those five changes was kept.

**A stream that has lost a packet stays slow.** TCP keeps its lowered threshold for as long as the connection lives, and a stream carries too little to raise it. `asia`'s holder took
1.00 s for the first of eight publishes and 1.31 for the last. The origin now ends such a stream, and the holder opens another: 0.96 to 1.16 s throughout.

| 150 MB (told) | Share of a 100 Mbit/s link; the worst | Of a gigabit link | CPU, s/GB | Origin's copies |
|---|---|---|---|---|
| The mesh (not told) | 0.90; 0.85 | 0.23; 0.09 | 16.9 | 2.95 |
| Lanes, as first written | 0.94; 0.89 | 0.27; 0.20 | 7.7 | 3.87 |
| And long requests to a far origin, which aren't late while it owes much more | 0.94; 0.74 and 0.88 | 0.22 and 0.27; 0.19 | 7.8, 7.1 | 4.13, 3.75 |
| And a grace that grows with what is left, the first 16 MiB pushed, and larger reads on slow links | **0.96; 0.94** | 0.27; 0.21 | **6.5** | **3.22** |

The last three were made together. By the traces, the grace gave the copies: `us`'s two holders had passed each other over after 0.4 s, and each took 41 MB of the other's share.

| Also | Without | With |
|---|---|---|
| Waking once for a record behind nginx with TLS: CPU a publish, 18 mirrors, side by side | 0.133 to 0.155 s | 0.100 to 0.122 s |

TLS and a proxy's chunks hide how much of a record is to come, but only ever add bytes. So the record's own length is a safe low-water mark for the socket beneath them.

## Mending a wrong plan

[Races and hedges](hedges.md) came later. One rule was to do it: pass over a relay that is silent, or slow beside the others. Tests and runs with faults each found a case that it missed.

| Case | What happened | Now |
|---|---|---|
| A region's only holder has a weak uplink | Nothing to compare it with: 10 s a publish | If all relays together give under a third of the link, the standby helps |
| A mirror's only feeder freezes in a long transfer | It waited out the 3 s grace: 14.9 s, against a test's limit of 13 | The long grace holds only while the link is busy. Stopping inside an object is silence. |
| It freezes once its replies have begun | It looked parked: 7 s | Parked with no bytes for twice the grace counts too, except for a holder |
| It freezes with a request nearly done | That request was left to finish: 6 s | Only a slow relay gets that favour, once |
| An origin node freezes | It kept a third of a holder's requests for 2 to 4 s, in every publish | It is left for 20 s after two silent round trips |
| Every uplink falls to a hundredth | Mirrors cancelled requests before they could be answered, took their relays for gone, and insisted at the origin: 11 copies | Each move that doesn't help doubles the grace, and relays that crawl get longer: 6.0 to 7.6 copies in five to eight simulated minutes |
| The end of a slow transfer | The last holder alone gave under 500 kB/s, which passed for starvation | Holders that have finished count for it |
| Relays that have only scraps | Each level of a version waited 3 s for the origin: 12 s | A second rescue begins after 0.75 s |

With one of `eu`'s two holders frozen, that region's worst lag was 1.79 s (told). With a region's *only* strong relay frozen, and the origin's leader, it was 4.8 s.

## Set aside

| Idea | Why not |
|---|---|
| A scheduler of its own for lanes | Failures, caps, bans and the meter would be written twice. Lanes are a second way to ask, in the one scheduler. |
| A client and a server that bypass `net/http`, with one write a record | The prototype's skipped proxies, TLS, limits and takedowns. In our profile all of a relay's socket writes are 8% and Go's scheduler and monitor 20%, and [corking gained nothing](relay-cpu.md) before. Not measured again. |
| Pushing by standing long polls | 1,200 requests again after each publish, and every 25 s. An endless reply is as valid HTTP. |
| Deleting the ration's claims | A mirror still can't tell twelve stuck relays from a starved fleet, and 0.5.0 sends them. |
| Deleting `/offers` | With no hints it is the cheapest way to hear of a version from two more relays. Mirrors of 0.5.0 follow by it and their probes. |
| Manifest nodes parked as long as content | Holders find nodes in different orders, so two could wait for each other. They get 0.5 s. |

## Wrong guesses

- **That there would be less code.** Offers, probes, arcs and the choice of peers went, but `schedule` and `fetch` grew by about 900 lines. Hunger stayed, for the case in which every relay is bad.
- **That the data path was the hard part.** It was near its targets well before the register could find the strong relays of a small region. With two 100 Mbit/s relays among `asia`'s three holders, the median there was 2.0 s.
- **That the origin's extra copies were late parts, asked for twice.** Longer deadlines changed nothing. They were holders passing each other over.
- **That a rate could be read from short samples.** Lanes hide up to an object each until it is whole, and a 100 Mbit/s link read 136. Long samples alone then saw only slow start in a routine change.

## What is left

[The page of earlier figures](earlier-figures.md#one-machine) has the runs with the real register. These targets are missed.

- **600 mirrors on 32 cores** now keep up, but with a p99 of 2.6 s at best. A publish takes them 0.09 to 0.2 s each, or about 70 core-seconds, and 32 cores need over 1.5 s for the fast mirrors' part. So CPU is still the limit.
  On six cores, 112 mirrors with no clients had a worst lag of 1.71 s (told).
- **From cold they take 10 to 12 copies**, against 4.9 to 5.2 for 24 mirrors and 5.4 for 100. The tree is only 13 MB, so the mirror list and the checkpoint may be much of that. We didn't measure the split.
- **The p99 with 24 mirrors is 1.51 to 1.59 s.** About one publish in 15 used to have a straggler of 1.9 to 3.4 s, with no fault. In the one that we traced, a slow start had called a far standby. That now
  waits twice as long, and the worst of the next 40 publishes was 1.87 s. The run of 100 mirrors, on a host short of CPU, had such stragglers in most publishes. It was before that change, and wasn't repeated.

And these remain:

- `asia`'s tail is TCP's. By calculation, of 714 pushed parts about 36 lose a packet, and in one publish in five a resent packet is lost too. Its holder then ends at 1.1 to 1.2 s, and its followers 0.3 s later. Parity parts
  might cure that, and weren't tried. A region with eight holders has little more than one part on each stream, so no part waits behind a lost one.
- A far holder takes twice a near one's CPU, on parts of 14 kB.
- A slow mirror takes 1 to 2% of a core, mostly in waking.

## Tests that were looser than the mesh's

A second model compared the tests of `schedule` and `fleet` with those that they replaced. It restored several limits, which had hidden three regressions. Seven still differed.
Four were restored by changing the product. The other three are in whole or part about something that the mesh's test didn't mean.

| Behaviour | The mesh | Then | Now |
|---|---|---|---|
| A relay that says "missing" | Passed over | Still asked | Passed over, unless it has given something in this transfer |
| When a starved mirror first asks the origin | 1.5 to 3 s | 3 s | 1.5 to 3 s, from a random place, with the mesh's times in the tests |
| Objects that it asks of the origin beside a ready relay | None | One | None |
| Three copies among three uneven relays | Required | Not required | Required: a weak relay fetches the third |
| The same just after an election | Required | Not required | Required of a leader that remembers nothing, as the mesh's did. One that remembers a dead holder has until it finds that out. |
| A slow relay's rest | 5 minutes | Up to 32 s | 5 minutes, once it has lagged in two transfers 100 s apart |
| Relays that move when a holder dies | None | Up to 4 | No holder moves, changes its group, or takes an object from a live one |
| Spares that are strong | All | 80% | Every relay in a plan is strong, within the mesh's limits on followers. Spares stay at 80%. |

- **The rest.** The mesh judged a peer by many requests, and put another in its place. A relay is judged within 0.4 s, [often wrongly](hedges.md), and while a holder rests another fetches its share from the origin. So the first lapse still costs only 2 s.
- **Moves.** The mesh's test looked only at the other seeds. It had no levels below them, so "up to 4" was a further limit and not a looser one. It stays.
- **Spares.** The mesh's sources carried every change, as a plan's relays do now. Spares are for when those fail. Making them all strong was tried, and [flooded the origin](hedges.md#what-failed) when the holders died.
