# A push that meets trouble costs the origin more copies

**Open.** It came with [the coded push](../coded-push.md), so it is worse than 0.7.0. It costs bytes, never a right answer.

| In the simulator | Without shreds | With the push |
|---|---|---|
| Seven relays in ten turn bad: the origin's copies; the slowest mirror | Up to 6.1; 5.1 s | Up to 11.2; 4.0 s |
| Every relay's uplink falls to a hundredth: the origin's copies | About 6 | 10.5 to 13 |

The origin sends the holders' shares within 0.3 s, before anyone can know that they won't be passed on. A share is a scattering of shreds, and holds no whole object, so the sync that follows
a stalled push can use none of it. That is 3.75 copies. Holders also make up for their fellows from the origin, with up to twice as much again, and the origin's ration doesn't count shreds.

A mirror that is short of CPU sees that by its own timer, and spares the origin. One whose fellows have slow uplinks can't tell.
It is bounded: only a change's first 16 MiB are pushed, and a mirror whose pushes stall twice running takes none for a minute, and then for longer.

Shares of whole objects would survive a stall, but the sync deals objects to holders by hash, so it would fetch most of them again anyway. [Counting shreds in the ration](../experiments/coded-push/ration-shreds.patch)
was tried in the simulator. It gave 8.6 copies for the starved fleet and 9.7 for the bad relays, which still miss the limits of 8 and 6.5. With holders never making up for each other as well, the first stayed at 8.6, and a change
took 10 s to get past the bad relays, where 7 are allowed. It was left out, since it would also delay holders that take no shreds, and that is unmeasured.

The tests in `fleetsim` that call `wastedPush` keep the limits that are met without shreds, and fail if the push gets worse.
