# Long transfers through the relay tree

## The problem

On 284 [real machines](real-machines.md) the origin sent 34 copies of a 2 GB tree and 16 of a 1 GB change, where the plan has four.

The origin holds everything, so it wins any race against a relay that is still receiving. The loser was benched behind the origin, the mirror
ran ahead of its relays, and from then on only the origin had what it wanted. Two things started this off:

- A relay answered Missing for a batch when nothing of *that batch* had come for 3 s, however fast it was sending earlier ones. A child with
  more batches open than its parent met this all the time, and a busy core made mirrors open 48.
- Any stall passes down a whole branch, and every mirror in it reacted at the same moment.

Order was not a cause. Parent and child ask for blobs in the same order, and only the batches' boundaries differ.

## Finding it on one machine

`slipway-lab fleet` hardly showed it: 4.95 and 5.27 copies at 40 mirrors and 250 MB, and 5.49 at 80 unshaped mirrors and 500 MB. What memory allows is over
too soon. So real pools were put in a simulated tree on a fake clock (`internal/transfer/fetch/tree_test.go`), where 284 mirrors copy 1 GB in seconds of CPU.
It has fair shared links, and no TCP, CPU or planner. With uneven uplinks and short freezes it gave 18 copies.

## The options

| Design | Why or why not |
|---|---|
| A relay says "still fetching", and its child waits | A liar can say so for ever, so the word needs a limit. With one, it adds nothing to Missing after a wait, which already shows that the relay is alive. Not built. |
| The origin serves only its planned children | It must then judge whose relays are alive, from check-ins 10 s old, and mirrors without a key have no plan. Not built. |
| **The mirror judges by what arrives** | Chosen. It needs no change to the protocol, and works with old relays. |

The rules (`drought.go`):

- A relay that only lost a race stays ahead of the origin.
- Missing after a wait means "not yet". A batch counts as fed while earlier ones are moving; the oldest must move itself.
- The origin is asked when all relays together have run dry for 3 s. In a large transfer a relay that was feeding, and still answers, gets 9.4 s.
  The mirror just below a failure hears no answer, so it acts first and its descendants need not.
- One rescue takes only the open batches. After 6 s more the relays are benched, for as long as the drought has lasted.

## Backups as second uplinks

That fixed the copies and not the time. A branch still ran at the rate of its worst relay, since a race needs a fourfold gap, and a dead relay's children
overloaded one backup each. Now each backup takes one batch at a time, and only for what it holds already, so no cycle of waits can form (`stream.go`).

Simulated, 1 GB, with a floor of 80 s at 100 Mbit/s. Each cell is one run: seconds until the last mirror has it, and the origin's copies.
The scenarios are in `experiments/long-transfers/scenarios.patch`.

| 84 mirrors, unless it says | Before | Now |
|---|---|---|
| Nothing wrong | 80, 4.0 | 80, 4.0 |
| Distant, with 4 to 23 batches open | 98, 4.2 | 86, 4.0 |
| Unequal links | 110, 4.0 | 81, 4.0 |
| Downlinks of 150 MB/s, and uplinks of 30 to 150 | 123, 4.0 | 47, 4.0 |
| A top relay dies | 99, 3.3 | 88, 3.3 |
| It stalls | 112, 3.3 | 85, 3.3 |
| It trickles | 129, 4.0 | 90, 4.0 |
| It says "not yet" for ever | 102, 4.0 | 91, 4.0 |
| Three of the four top relays say so | 187, 5.5 | 114, 5.5 |
| One dies far ahead of two others, which need 160 s | 160, 11.2 | 160, 5.5 |
| 284 mirrors, with overloaded uplinks and freezes | 178, 18.1 | 158, 4.0 |

## What failed

| Attempt | Result |
|---|---|
| 9.4 s of grace for every transfer | The fault runner broke its 10 s limit in 6 of 24 runs. Restarted mirrors were each other's only source, and each waited for the other. Small transfers now get 3 s, and no second chance. |
| Earning that grace by bringing 32 MiB | Children that began a few seconds before their relays went to the origin: 4.27 copies. The mirror now tells the pool the size. |
| Starting the wait afresh with each target | With 3 s of retention a mirror changed target every 2 s, and never asked the origin. |
| Leaving the origin out for 10 s after a start | Older than this work. Once the fault runner had mirrors that relay, it broke the 10 s limit. It is now 4 s, so a fleet that restarts slowly leans on the origin sooner. |
| Believing a drawn race between relays | Three tricklers taught the pool that its own link was slow, and a 1-minute copy took 3 hours. Only a race with the origin in it lowers the best rate now. |
| That rule, with no ceiling and blind to a planned origin | A link that had dropped from loopback to 1 Mbit/s carried 1.53 times the bytes. Now 1.05. |
| Drawing on every backup that is ahead | Where every relay is full, it comes out of that backup's own children: 96 s against 87 s with no sharing. A backup that is no faster than the other sources now rests. |
| A free backup takes over half of a slow batch (`take-over.patch`, on 984ccef) | Within 4 s in 17 of 19 scenarios, one 6 s better and one 5 s worse. |
| Benching any source whose batch straggles | No clear gain. |

## Stalls that the fault runner found later

Each broke the 10 s limit by about 2 s, in one run of 60 or 70. All have a package test now.

| What happened | Cause | Change |
|---|---|---|
| All five mirrors lacked a version until one checked in | Nobody heard of it. A new leader would put a relay that had lost its disk under its own child, and then move nobody for 15 s. The record doesn't show the sources, but the planner does this in a test. | No such cycle is planned, one that is seen is broken at once, and advice names the newest version. |
| Two mirrors jumped from target to target, and never asked the origin | Going by the timing, a relay sent a scrap of each new target, which started the 3 s wait for the rest again. | The wait adds up across targets. |
| A wiped leaf asked only its one dead relay for 7 s | It spared the origin, and then slept through the end of that. | Only a mirror with three relays spares it, and it retries every 0.5 s. |

A wrong guess: that pardoning sources each second after a start was the cause. It did make each level of a manifest wait again, and no longer does,
but three real mirrors in a cycle lagged 6.3 s with it or without. Having every mirror also watch the origin would end all silence, but
sends 600 announcements for each small change, ahead of the nodes that make them useful.

## What a mirror knows of a transfer's size

At first it knows only how much the tree has grown, which for a rebuild is nothing. The simulation was told the exact size, and so hid that such a change got a small
one's 3 s. With mirrors starting up to 8 s before their parents, one run of each:

| The pool is told the size | Origin's copies |
|---|---|
| At once, as the simulation was | 4.00 |
| Never, as a mirror's pool was | 4.27 |
| **By the survey that a mirror makes after 2 s anyway** | 4.00 |
| The same, if the manifests too must come from the late relays | 4.18 |

The last row is open. It takes a change whose nodes don't fit in an announcement, and a mirror with no punctual relay. Telling the size the moment that the nodes
arrive gave 4.18 too, since the wait for them has by then benched the relays. Lifting that bench at the survey gave 4.09, which wasn't worth another rule.

## A batch that trickles

With every relay trickling, the simulated copy of 60 s took 76 to 83 s over 60 runs. The spread was one batch, which stayed on the tricklers
for up to 50 s while the others filled the link. A race that didn't raise the total rate was called off in favour of the older request,
however slow, and a few bytes a second made the oldest batch count as fed. With both mended it takes 73 to 77 s over 80 runs. In the other
scenarios the origin's copies are the same; single runs of the last mirror's time moved by between 7 s less and 11 s more.

## With real processes

Single runs on a shared machine, at a load of 30 to 110. None of this has run on real machines yet.

| `slipway-lab fleet`, 40 mirrors, seed 7 | p99 | Origin's copies |
|---|---|---|
| Routine, with the old `fetch` | 1.03 s | 4.04 |
| Routine, with the new, but for its last few changes | 1.03 s | 4.04 |
| `--kill-every 3` | 1.21 s | 4.04 |
| And `--kill-signal STOP` | 1.65 s | 4.04 |

Sharing at first showed no gain outside the simulation. Twenty cold mirrors on equal links, where every relay is full and there is nothing to gain, took 76 s
without it. With it they took 82 s while a full backup rested for 10 s, and 76 s once it rested for ten times as long as its batch had taken.
A distant seeding of 40 mirrors, with the first version of sharing, had a median of 36 s against 23 s for 0.1.0. In a smaller rerun the slow ones were
those that the plan had put under weak relays; the two builds were not compared on one plan.

It was then compared in pairs run side by side, and kept: the last mirror was sooner in six of seven. The command is `slipway-lab fleet --origins 1 --files 4000
--count 1 --warm-up 0 --sessions 0 --stagger 5s`. Each cell is one run, in seconds to the median fast mirror and the last. The order of arrival, and so the plan, may differ within a pair.

| Fleet | Seed | No sharing | Sharing | A backup must be 1.5 times as fast, or rest |
|---|---|---|---|---|
| 20 standard mirrors, so uplinks of 50 and 500 Mbit/s; `--bytes 200MB` | 1 | 76, 103 | 71, 109 | |
| | 2 | 23, 46 | 21, 25 | |
| | 3 | 20, 60 | 24, 53 | |
| | 4 | 26, 64 | 21, 49 | |
| 14, with the roster changed to give all 100 down and 50 up; `--bytes 130MB` | 1 | 54, 66 | 46, 61 | 47, 54 |
| | 2 | 46, 62 | 44, 52 | 45, 55 |
| | 3 | 39, 49 | 36, 40 | 36, 48 |

The last column was meant to guard a full relay's children better. It gained nothing there, and cost up to 13 s in the simulation, so their only guard is still
the rest that a full backup gets. A relay can't refuse for itself: in a first copy it doesn't know its uplink, and a child's slow downlink looks the same as a full one.

## What it costs

- A mirror whose relays are all bad loses up to 20 s of a large transfer, simulated. One bad relay among three costs under a second where the backups have room.
- A mirror over 15 s ahead of all its relays looks the same, and becomes an extra child of the origin.
- A backup that isn't ahead costs a request and a reply of refusals, up to 70 kB, every 2 s.

## A relay's CPU

In a profile of 12 one-core mirrors seeding 310 MB, relaying was 13% of all CPU time, for about two copies sent for each three received. Two thirds of that
was `pread` and `write`; waiting for objects was under a tenth. Verifying was 28%, and is the same for a leaf. Decoding now reuses a buffer, and nothing else was changed.
