# How is a relay's strength learnt?

## The problem

A [plan](who-feeds-whom.md) must put gigabit relays at the top: one 100 Mbit/s holder needs 5 s to send its share of a routine change. Nobody tells the register a mirror's link. In the mesh each report replaced the
last, so a relay that was out for a while had nothing to show and stayed out. After an hour of faults only 35 of 50 were in use.

Figures are from the simulator, with the real scheduler and register, one run each, unless they say otherwise.

## What was tried

| Signal | What happened |
|---|---|
| The rate at which a relay receives | It shows the relay's place more than its link. Under a bad plan gigabit relays read 4 to 29 MB/s with a median of 10, and 100 Mbit/s ones a median of 8. Even under a right plan, in `asia`, it is 14 to 18 against 12. |
| Its pace beside the follower's best source | Passed every test of the register, and **never converged** with real transfers: at 200 mirrors the p99 stayed at 5 to 6 s for seven changes. A relay's pace is mostly its upstream's luck. Commit `ecc463e` has the code. |
| Being passed over | Cheap and frequent. One late holder has nearly all of a region's relays passed over. |
| **Bytes over the time that an object was on its way,** added up over the followers | Even in a first copy, weak holders read 5 to 21 MB/s, mostly under 13, and gigabit ones 17 to 76. With few followers it says nothing, since TCP then sets the rate. |
| **The relay's own peak,** from the kernel's count of delivered bytes over 200 ms | With real processes, `asia` kept two weak holders for a minute: all three had equal shares and waited alike for the origin. This needs no more than a burst. It is hidden behind a proxy, and is only a claim. |
| A probe | Not built. An [earlier design](link-rates.md) had them, and they disturbed the transfers. |

Part of the second row was our own mistake: the simulator lacked the origin's push, and even a planner that was told the classes took 5 s. Running that planner first would have shown it. Real processes had
shown the same fault, though, with `asia` on one weak holder for 90 s.

## What each rule gained

The p99 in seconds of the changes after a first copy, at 600 mirrors, and how many of the 120 gigabit relays were idle after the sixth. Each row adds to the last. The scheduler also changed between the last two.

| | 1st | 2nd | 3rd | 4th | 6th | Idle |
|---|---|---|---|---|---|---|
| Rates while sending; only relays with some evidence are holders | 3.6 | 2.6 | 2.4 | 2.05 | 2.1 | 21 |
| Only followers that are known to be fast testify; a feeder must fail twice | 6.9 | 2.55 | 1.9 | 1.8 | 1.9 | 0 |
| Untried relays are used only as far as capacity lacks | 3.7 | 2.0 | 1.75 | 1.75 | 1.95 | 9 |
| The relay's own peak; all untried relays at once, until each has had a fair trial | 3.55 | 2.3 | 2.2 | 1.7 | 1.6 | 1 |

The first row's idle relays had been condemned by 10 Mbit/s mirrors, which in a first copy aren't yet known to be slow, and blamed their own links on their feeders.

A rate times the number of followers overstated a relay whose followers had just grown, and in a fleet of weak relays one after another was "proven" and became the only holder. A sample now carries the least and the
greatest number of followers meanwhile: the least counts for proof, and the greatest against blame.

## Wear

What a relay has proven never falls. Lagging sets a limit beside it, which lapses. In a model of 140 relays, thirty rounds that each killed or slowed a tenth for 20 s, with ten elections, left every strong relay at its full load
(`TestNoRelayLosesItsStandingToManyFaults`). That has not been run on real machines.

## Liars

A claim earns half a load and no more, and the rest takes the median of the followers, whom a relay doesn't choose. A relay that boasts and lags is tried again after 15 s, then 1, 4 and 16 minutes. With real processes and 24 mirrors,
three of five gigabit relays trickled, withheld or lied from the start. The slowest mirror took 2.2, 3.6 and 2.1 s in the first three changes, and 1.4 to 1.7 s in the next five.
