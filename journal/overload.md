# A fleet that is short of CPU

**The problem.** 90 mirrors on one core took [100 s or more](promises.md#the-cases) for 8 MB of 4 kB files, where 0.5.0 took 54 to 82. A model traced it, and made the changes.

## Where the time went

SHA-256 was 0.5% of the profile. Each mirror burnt about 10 ms a second whether or not anything arrived, and 90 of those fill the core. The holders got no more of it than the mirrors that waited for them.

- **The plans never settled.** There were about 4,000 new ones in 160 s. They cancelled 17,000 requests, and each new holder found its share rationed.
- **Load looked like distance.** A mirror reported the least round trip of three check-ins, so a busy one changed regions. On real machines that also had mirrors in `us` fed from `asia` during a stage.
- **Slow relays looked dead.** Up to a third were overdue with their check-ins.
- **Routing took 19%.** Every wanted object was ranked again twice every 2 s, and whenever a relay was passed over.

## What each change gave

The case ran on four cores, not five, beside other work. The host took up to half of a core's time, so the mirrors' CPU time says more than the clock. Each row is one run, and adds to the one above.
0.5.0 itself took 67 s in one run and 146 s in another, so small differences mean nothing.

| | Seconds | CPU, s | Copies from the origin |
|---|---|---|---|
| Before | 185 | 155 | 7.0 |
| Route again only for a new plan, and report the least round trip of 12 hours. This ran beside the first. | 130 | 109 | 6.9 |
| Rank an object once for each plan. In an overloaded fleet, wake twice a second and seldom hedge, and the origin changes no plans. | 88 | 68 | 6.7 |
| A mirror checks in as soon as it finds the fleet overloaded | 56 | 46 | 5.9 |

A fleet is overloaded if replies take half a second to begin, while the origin rations. Relays that trickle answer promptly, so they are still replaced. First copies are left out, since a new fleet's plans aren't worth keeping.

On a busier host, in turns, nearly the final build took 123 and 126 s, for 90 and 80 s of CPU. 0.5.0 took 146 and 148 s, for 102 each time.
The final one goes by the mirror being starved, not by its plan having stalled, which is sooner. It took 107 s, for 66.

## What failed

| Attempt | Seconds | CPU, s | Why |
|---|---|---|---|
| Keep quiet only while replies are slow | 135 | 111 | As the load fell, replies quickened, and hedges filled the core again |
| That, and [a starved region stays so, with more time for check-ins](experiments/overload/stay-starved.patch) | 128 | 109 | The plans settled, but only after the holders had changed |
| [Each overloaded mirror ignores new plans](experiments/overload/mirror-defers.patch) | 105 | 85 | Some mirrors still moved |
| The final design, with the usual tick | 125 | 94 | These two ran side by side on a busier host |
| And with the usual hedges | 151 | 113 | |
| Keep quiet while the plans go on changing | | | With starved uplinks, the simulator took 9.6 copies, over its test's limit. With the plans kept too, it took 4.8, and with neither 5.4. |

Our first profiles were of a build with cgo, in which Go's monitor can't be slowed. Measure with `CGO_ENABLED=0`.

## What is left

- On a very busy host the origin learns of the overload only after 10 to 15 s, by when it has changed some plans.
- Anyone who runs a fifth of the mirrors can keep the plans from changing for ten minutes at a time. The schedulers still pass dead relays over.
- The cold start and 600 mirrors on 32 cores were not run again.
- A long transfer's profile is flat. SHA-256 is 9%, writing packs 10%, reading them 7%, sockets' reads and writes 12%, Go's scheduler and monitor 15%, and our scheduler 2%. Nothing was changed for it.

## Faults during a stage

16 real mirrors fetched a stage of 150 MB, with 4 holders and 12 weak relays as partners. In one run each, half of the partners froze, trickled, withheld or lied; mirrors restarted; files were taken down;
the stage was dropped; versions expired; and three disks filled. Nothing was lost, leaked, wrong or stuck.

A lone reader of a busy holder got 15 to 68 Mbit/s, where it got 240 afterwards. Stages are slowed only once twelve responses have made a queue, and here there were probably fewer.
A stage's bytes began again within about half a second of a fix. Nothing was changed for either.
