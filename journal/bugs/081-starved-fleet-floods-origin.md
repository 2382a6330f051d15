# 81. Starved mirrors flood the origin

State: partly fixed (not in a fleet with fewer than eight working relays, nor at a fleet's very first start)

**Found by** the project's own measurements, and reproduced by a model on 0.4.0.

**How it showed** With 90 mirrors on one core the origin sent 14 to 30 copies of a change, and with 600 on 32 cores 54 to 67.

**Cause** A starved mirror's share widened to the whole ring, and the origin never refused. Seeds' shares also kept moving, and each move was another copy.

**Fix** Each origin node counts the copies of each object. Once more than eight mirrors are starved it refuses those past five or six in all, and allows one more every two minutes.
A mirror that has no working peer is never refused. [The design](../ration.md) has the options.

| 90 mirrors on one core, 8 MB of 4 kB files; one run each, on a busy machine | Copies | Seconds |
|---|---|---|
| 0.4.0 | 26.1 | 27 |
| Now, one origin node (four runs, as the fix was refined) | 5.7 to 6.3 | 41 to 71 |
| Three nodes | 5.9 | 48 |
| Three nodes, half of the mirrors on 0.4.0 | 6.4 | 53 |
| Three nodes, 70% leaves, every seed killed, 4 MB | 5.0 | 22 |

`slipway-lab fleet --mirrors 75` on four cores took 3.0 copies, and 0.4.0 just after it 7.6; but the machine's other load differed. 600 processes were not run.

**What remains** With fewer than eight working relays nothing is rationed, since [one slow relay](new-slow-relay-holds-back-fleet.md) would hold everyone back. Mirrors that all start
for the first time have no peers yet, and took 12 copies. A fleet that is all on 0.4.0 can take three copies from each of several nodes.

**Test** `TestAStarvedFleetSparesTheOrigin`, `TestAStarvedFleetFinishesWithNoSeedAlive`, `TestCopiesAreRationedOnlyAmongMany`, `TestAnOriginRationsStarvedMirrorsAndNobodyElse`, and
those of `schedule/ration_test.go`. The case starved-fleet-floods-origin failed before the fix and passes. So does trickling-relays, as before. `TestKnownAStarvedFleetWithFewRelaysIsBounded` shows what remains.

**Cost** A starved fleet takes up to twice as long. Followers of eight or more stuck relays [may wait a minute](110-mirror-lacks-a-version-for-too-long.md). An origin node holds up to 10 MB of counts.
Requests for objects have new values of `relay`, and `mirror`, which 0.4.0 ignores. A refusal is a 429, which it retries.

**What failed, and wrong guesses** Exempting seeds left 8 to 15 copies, since their shares move. Counting a peer's refusals as supply left a simulated mirror waiting for good. With no seed alive, leaves
took the ration and the fleet then took 8 to 11 copies. Keeping half of it for seeds did not help; giving leaves one copy from each node did.

**For the changelog** When many mirrors were short of CPU or bandwidth at once, each fetched its own copy from the origin. The origin now sends about six, and the fleet finishes more slowly.
Upgrade first any mirror that can reach no relay: on 0.4.0 it can't say so, and may wait minutes for a version.

**With 600 processes on 32 cores** One run each of `slipway-lab fleet --count 6 --settle 30s --warm-up 3 --drain 10m`, the first at commit 1f27f98.

| | Now | 0.4.0 |
|---|---|---|
| The origin's copies of a change | 7.0 | 23.1 |
| Its copies of the first seeding | 13.7 | 15.4 |
| p99 lag at 100 Mbit/s or more | 50 s | 24 s |
| Updates unfinished at the end, at 10 Mbit/s | 4 of 900 | 365 of 900 |
| The same at 1 Mbit/s | 180 of 180 | 180 of 180 |
| Clients' sessions that failed | 105 of 2,754 | 4 of 2,026 |

By the lab's own rule neither run counts, because sessions failed. The one message that each printed is the lab's limit on sessions under way; the others weren't
read. None mixed versions or went back. So the bound on copies is met, but that every mirror finishes is not shown, and the rise in failed sessions is not traced.
