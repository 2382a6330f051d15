# 81. Starved mirrors flood the origin

State: partly fixed (not with fewer than eight working relays, nor until nine upgraded mirrors are starved at one node, nor at a fleet's very first start)

**Found by** the project's own measurements, and reproduced by a model on 0.4.0.

**How it showed** With 90 mirrors on one core the origin sent 14 to 30 copies of a change, and with 600 on 32 cores 54 to 67.

**Cause** A starved mirror's share widened to the whole ring, and the origin never refused. Seeds' shares also kept moving, and each move was another copy.

**Fix** Each origin node counts the copies of each object. Once more than eight mirrors are starved it refuses those past five or six in all, and allows one more every two minutes.
A mirror that has no working peer is never refused. [The design](../ration.md) has the options.

**Where it stands** The bound of eight copies of a change held in the latest runs. Each ran once.

| Fleet | 0.4.0 | Now |
|---|---|---|
| 600 processes on 32 cores, a change | 23.1 | **6.4**, at commit 2091bcd |
| The same, the first seeding | 15.4 | 13.2, which the ration doesn't cover |
| 90 mirrors on one core, a change | 26.1 | **6.2** |

The run of 600 was `slipway-lab fleet --count 6 --settle 30s --warm-up 3 --await-slow --mirror-nice 19`; 0.4.0's lacked the last two flags. Every mirror finished, the last after 133 s.
The p99 lag at 100 Mbit/s or more was 47 s, and none of 4,146 sessions failed. [Earlier runs](#earlier-runs), one of which missed the bound, are below.

**What remains** With fewer than eight working relays nothing is rationed, since [one slow relay](new-slow-relay-holds-back-fleet.md) would hold everyone back. Mirrors that all start
for the first time have no peers yet, and took 12 to 25 copies. Mirrors of 0.4.0 [don't count as starved](new-dead-relay-rations-old-mirrors.md), so a node rations nothing until nine upgraded ones are starved at it together.
In a model's independent test, 62 old relays and 8 upgraded took 11 to 38 copies; with 14 upgraded, 6 to 15; and 35 old relays with 35 upgraded leaves, 9.7. Relays so slow that some followers get nothing for
a minute let those insist: a simulated 10 relays with 0.5 Mbit/s uplinks and 40 leaves took 12.9 copies. In each case the other choice is to leave mirrors waiting beside an idle origin.

**Test** `TestAStarvedFleetSparesTheOrigin`, `TestAStarvedFleetFinishesWithNoSeedAlive`, `TestCopiesAreRationedOnlyAmongMany`, `TestAnOriginRationsStarvedMirrorsAndNobodyElse`, and
those of `schedule/ration_test.go`. The case starved-fleet-floods-origin failed before the fix and passes. So does trickling-relays, as before. `TestKnownAStarvedFleetWithFewRelaysIsBounded` shows what remains.

**Cost** A starved fleet takes up to twice as long. Followers of eight or more stuck relays [may wait a minute](110-mirror-lacks-a-version-for-too-long.md). An origin node holds up to 10 MB of counts.
Requests for objects have new values of `relay`, and `mirror`, which 0.4.0 ignores. A refusal is a 429, which it retries.

**What failed, and wrong guesses** Exempting seeds left 8 to 15 copies, since their shares move. Counting a peer's refusals as supply left a simulated mirror waiting for good. With no seed alive, leaves
took the ration and the fleet then took 8 to 11 copies. Keeping half of it for seeds did not help; giving leaves one copy from each node did.

**For the changelog** When many mirrors were short of CPU or bandwidth at once, each fetched its own copy from the origin. The origin now sends about six, and the fleet finishes more slowly.
The bound needs most mirrors upgraded: a node rations nothing until nine upgraded ones are starved at it. One on 0.4.0 that can reach no relay can't say so, and waits for as long as the others are starved.

## Earlier runs

These are of earlier commits, and show how the fix came about.

| 90 mirrors on one core, 8 MB of 4 kB files; one run each, on a busy machine | Copies | Seconds |
|---|---|---|
| 0.4.0 | 26.1 | 27 |
| Rationed, one origin node (four runs, as the fix was refined) | 5.7 to 6.3 | 41 to 71 |
| Three nodes | 5.9 | 48 |
| Three nodes, half of the mirrors on 0.4.0 | 6.4 | 53 |
| Three nodes, 70% leaves, every seed killed, 4 MB | 5.0 | 22 |
| One node, once [fewer mirrors counted as starved](../ration.md#who-counts-as-starved) | 5.8 | 50 |
| The same, half of the mirrors on 0.4.0 | 5.9 | 38 |

`slipway-lab fleet --mirrors 75` on four cores took 3.0 copies, and 0.4.0 just after it 7.6; but the machine's other load differed.

**With 600 processes on 32 cores** One run each of `slipway-lab fleet --count 6 --settle 30s --warm-up 3`. The first two, of commit 1f27f98 and of 0.4.0, ended with the fast mirrors.
The third is of the same product as the first, with `--await-slow`.

| | 0.4.0 | Rationed | Rationed, awaiting all |
|---|---|---|---|
| The origin's copies of a change | 23.1 | 7.0 | 6.3 |
| Its copies of the first seeding | 15.4 | 13.7 | 18.4 |
| p99 lag at 100 Mbit/s or more | 24 s | 50 s | 29 s |
| Updates unfinished at the end, at 10 Mbit/s | 365 of 900 | 4 of 900 | 0 |
| The same at 1 Mbit/s | 180 of 180 | 180 of 180 | 0, the last after 131 s |
| Clients' sessions that failed | 4 of 2,026 | 105 of 2,754 | 2 of 3,989 |

The third run counts by the lab's rule, and the others don't. No session mixed versions or went back.

**One run missed the bound of eight, which led to the last two changes.** At commit a9b7dda, the third command with `--mirror-nice 19` sent **10.3** copies of a change, and 25.4 of the first seeding.
Every mirror finished, the last after 133 s. The p99 lag at 100 Mbit/s or more was 44 s, and none of 4,069 sessions failed. It ran once, beside a little other work.
It differs from the third in two ways: the mirrors were more starved, and commit dbd9f15 had narrowed the ration.
It was traced on smaller fleets, with a build that logged the origin's replies. Each row is one run of the same workload, on a busy machine; a copy is 60 MB.

| Mirrors, cores | p50 lag at 100 Mbit/s or more | Copies | Objects for mirrors | Of those, to mirrors that may not be refused | Requests that hold a target | All requests |
|---|---|---|---|---|---|---|
| 100, 3 | 21 s | 5.8 | | 0 | | |
| 130, 3 | 34 s | 6.2 | 329 MB | 0.2 MB | 25,000 | 43,000 |
| 220, 4 | about 65 s | 6.8 | 337 MB | 0 | 35,000 | 70,000 |
| 130, 3, with the changes below | 44 s | 4.6 | 244 MB | 0.2 MB | 21,000 | 37,000 |

So both guesses were wrong at these sizes: mirrors hardly ever insisted, and the ration held. What grows with the fleet is small replies, above all to mirrors that hold a superseded target.
With the lab's retention of 20 s each does so twice a second at every node. Scaled to 600 mirrors, small replies and clients' reads come to about two copies. That is an estimate, and makes eight in all, not ten: the rest didn't show at these sizes.

A hold is now a `HEAD`, whose reply has 196 bytes for 581 (`TestAHoldFetchesNoRoot`). And once the fleet is starved, each node's part of five copies is rounded down for all but seeds, so three nodes give
three where they gave six (`TestAFleetThatIsAlreadyStarvedGetsAtMostFiveCopiesBesideItsSeeds`, seen to fail without it). Every mirror finished. With 90 mirrors on one core, one origin node sent 6.2 copies. The simulator's routine, frozen, busy and withholding fleets of 200 are unchanged.

| What was seen in the first three | Whose | Why |
|---|---|---|
| Unfinished mirrors | The lab's | It stopped when the fast mirrors had the last version. One change takes 80 s at 1 Mbit/s. |
| "Sessions were already under way" | The lab's | One process plays every client. On a full machine it gets about a mirror's share of the CPU, and reaches its own limit of 448 sessions. |
| "No answer in time", from every server at once: both failures of the third run | The lab's | The machine was full, and seven servers were silent together, the origin's nodes among them. Inferred from the runs below. |
| "Has expired" or "doesn't have it", seen only with 90 mirrors on four cores | The lab's | Such sessions outlasted its retention of 20 s, which holds can only double. |
| The worst lags | The product's | A mirror whose peers all skipped its target can't get the rest from them, and the origin refuses it. It waits 20 to 60 s, or until the target expires. |

The first two runs' records are gone, so only the one message that each printed is known. The lab's part was shown with 90 mirrors on four busy cores: 1,978 of 3,346 sessions
failed, and none of 2,056 once `--mirror-nice 19` let the clients and the origin run first. The mirrors were as starved, and the product was the same.

The wait for a skipped target is bounded, so it stays. To insist at once would add copies, and to skip at once could cost a slow mirror a day's target for one object.
Nor does the bound rest on targets expiring: with 10 minutes of retention, 75 mirrors on four cores all finished, on 6.5 copies, and none of 4,960 sessions failed.

**On 0.8.0** the case of 90 mirrors on one core failed once, with 11.9 copies against its limit of 8. Other fault runs were sharing its cores, and the change took 75 s. The cause wasn't traced.
On idle cores it took 4.2 copies, and six builds from along the last changes to the push took 4.2 to 6.1, so none of those is to blame by itself. With 130 mirrors, in two runs each,
0.8.0 took 5.0 and 6.7 copies, the push before those changes 9.3 twice, and 0.7.0 6.8 and 6.9.

**On 0.9.0** that case took 4.1 to 6.4 copies in eleven runs, of builds from along its changes, on a machine whose load went up to 276. The 11.9 didn't recur, so its cause is still unknown, and the ration is unchanged.

Mirrors behind relays that refuse at once [now insist sooner](110-mirror-lacks-a-version-for-too-long.md). A cap on copies that holds whatever the relays do wasn't built: with few or slow relays it would hold the fleet back, as [that bug](new-slow-relay-holds-back-fleet.md) showed.
