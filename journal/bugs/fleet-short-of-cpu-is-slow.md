# A fleet that is short of CPU is slow

State: open, and only slow

**Found by** a model, on the real programs.

**How it showed.** 90 mirrors on one core took 100 s or more for 8 MB of small files.

**Cause.** Waiting mirrors used up the core, and the holders got no more of it than they did. Since the push, they spend it on lanes: in one run they opened 43,000.
A relay that was first asked under that load seemed far away, and got up to 48 lanes from each follower. And whenever a feeder falls behind or returns, its slots move, so the lanes to the others are opened again.

**Fix.** [Several changes](../overload.md) helped. A relay of the mirror's region now gets no more lanes than twice the mirror's round trip to the origin, and 50 ms, would need. That left 13,000.

| The case starved-fleet-floods-origin, in turns on a busy machine | Seconds | The origin's copies |
|---|---|---|
| Without that bound | 36, 28, 93 | 4.8, 4.1, 5.3 |
| With it | 26, 19, 29 | 4.7, 5.0, 6.4 |

**What remains.** The lanes that are opened again. A subscription's slots can't be changed, and to keep the old ones would leave the absent feeder's share to be asked for in each push.

**Test.** `TestARelayThatWasSlowToAnswerGetsNoMoreLanesThanItsRegionExplains`. `TestKnownAFeederThatFallsBehindCostsNoNewLanesAtTheOthers` shows the cause that remains. No test shows the time, which depends on a real host's CPU.

**Cost.** A mirror near the origin whose feeder is far away, as in a fleet too small to have regions, opens fewer lanes to it. It already did if it had never asked that feeder for an object.
