# A push that meets trouble costs the origin more copies

**Open.** It came with [the coded push](../coded-push.md), so it is worse than 0.7.0. It costs bytes, never a right answer.

| In the simulator | Without shreds | With the push |
|---|---|---|
| Seven relays in ten turn bad: the origin's copies; the slowest mirror | Up to 6.1; 5.1 s | Up to 11.1; 4.0 s |
| Every relay's uplink falls to a hundredth: the origin's copies | About 6 | 11 to 13 |
| A link falls from 1,000 to 10 Mbit/s: what it receives | 1.00 times the change | Up to 1.13 |

The origin sends the holders' shares within 0.3 s, before anyone can know that they won't be passed on. A share is a scattering of shreds, and holds no whole object, so the sync that follows
a stalled push can use none of it. That is 3.75 copies. Holders also make up for their fellows from the origin, with up to twice as much again, and the origin's ration doesn't count shreds.

A mirror that is short of CPU sees that by its own timer, and spares the origin. One whose fellows have slow uplinks can't tell.
It is bounded: only a change's first 16 MiB are pushed, and a mirror whose pushes stall twice running takes none for a minute, and then for longer.

Shares of whole objects would survive a stall, but the sync deals objects to holders by hash, so it would fetch most of them again anyway. A budget at each origin node for the shreds that are asked for
would take off up to half of the excess. It is untried.

The tests in `fleetsim` that call `wastedPush` keep the limits that are met without shreds, and fail if the push gets worse.
