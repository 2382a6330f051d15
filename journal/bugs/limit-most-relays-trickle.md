# When most relays begin to trickle, one change goes at their pace

State: fixed (with 70% of 45 relays trickling, a change still takes about 15 s)

**Found by** a model that tested spreading independently, with proxies in front of real mirrors.

**How it showed** Ten relays, two mirrors with `--no-relay` and one with no key, on loopback. The table gives the median mirror's lag for the first 10 MB after the fault, in each run. Several fleets shared three cores.

| Relays that trickle | Plans | The mesh of 0.5.0 |
|---|---|---|
| 4, at 40 kB/s a connection | 0.3, 0.6, 1.0, 1.0 s | 0.5 s |
| 7, at 40 kB/s a connection | 1.2, 7, 8, 13, 15, 24, 26 s | 1.0, 4.0, 4.2, 6.1 s |
| 7, at 200 kB/s a relay | 22, 28, 31 s | 7.5, 23, 26 s |

In both designs a mirror sometimes took over 40 s. The origin sent about five copies under plans.

**Cause** Traces of two slow mirrors show the origin's ration in force: the fleet looks starved. A holder also went from one trickling spare to the next, with its grace doubling each time. The mesh opened more connections, which probably explains the second row.

**What failed** Neither is in the product.

| Guess | Change | Second row |
|---|---|---|
| A new holder takes the trickle for its link's rate | Count the origin's rate towards the usual one | 17, 23, 28 s |
| Trickles fill the lanes, and spares are chosen blindly | [Prefer spares that have proved quick, and keep each a lane](../experiments/proven-spares-first.patch) | 6, 20, 27 s |

**The cause, traced in the simulator** A starved mirror never moved a request that had begun, and never asked an idle peer. And the origin's ration went to whoever asked first, so some objects were only at tricklers.

**Fix** [Hedges](../hedges.md). In the simulator, with seven relays at 200 kB/s, the slowest mirror took 13.6 s on average over 20 seeds, and up to 51. It now takes 3.7 s, and up to 6.1. The tester's runs with real processes weren't repeated.

**Test** `TestAChangeGetsPastMostRelaysTurningBad`, `TestAQuickSpareIsFoundAmongRelaysThatAllTrickle` and `TestAHolderClaimsWhatNoQuickPeerHas`.
`TestKnownAChangeSoonGetsPastThirtyTricklingRelays` shows what remains.
