# A fix to an origin in three regions

On release day a 10 MB fix took 5 to 15 s to be acknowledged by a far leader, and 109 s among 400 builders. It has 3 s to reach the fleet.

    slipway-lab farm --congestion reno --loss-percent 0.5 [--afar] routine everywhere leader-lost

The nodes are 80, 120 and 150 ms apart. Publishers are beside the leader, or with `--afar` 150 ms from it. Hosts ran Reno, since the machine doesn't allow CUBIC in a namespace.
Figures are medians of 2 to 5 publishes. Up to four runs shared four cores of a busy machine.

## The floor

Reno carries about 1.22 × 1,448 bytes / √loss in a round trip: 25 kB at 0.5%. So one connection needed 12.6 s for a batch of 2 MiB at 150 ms, and 96 need five round trips for 10 MB.

| Round trips | Floor | Built |
|---|---|---|
| Publisher to leader | 2 to connect, 5 for the bytes, 1 for the request | 3 to begin, 1 for `missing`, 2 to open lanes, about 7, and 1 |
| Leader to its nearer follower | 5, beside the upload; 1 for the log | About 7; 1 for the tree, and 1 for the log |
| Beside the leader | 0.48 s | 0.75 s |
| From 150 ms | 1.3 s | 2.5 s |

## What was built

| At 0.5% loss, alternately, three runs each | Before | Now | Slowest: before, now |
|---|---|---|---|
| 10 MB from beside the leader | 3.8, 3.2, 4.4 | 0.75, 0.85, 0.90 | 4.7, 0.94 |
| Until every node offers it | 4.4, 4.7, 4.3 | 1.8, 0.96, 0.98 | 5.8, 2.0 |
| The first after that leader is killed, election included | 10.2, 11.2, 12.2 | 2.2, 2.2, 3.1 | |
| The next ones | 7.4, 6.9, 6.7 | 1.7, 1.7, 2.2 | 10.0, 2.6 |
| 10 MB from 150 ms, before the lead moves | 6.9, 11.1, 13.0 | 2.5, 2.5, 2.5 | 13.7, 3.3 |
| 1 MB likewise | 2.6, 7.7, 5.1 | 2.0, 1.9, 1.8 | 11.2, 2.9 |

| Each change by itself, one run each | Before | After |
|---|---|---|
| **Lanes to the nearer follower.** Pieces of one round trip's worth go over 96 open connections, and a late one goes again on another. | 3.7 s | 1.65 s |
| **Lanes from a far publisher** as well, 64 of them | 13.5 s | 3.4 s |
| Pieces of 12 KiB and not 13, full TLS records, and 96 lanes. A lane's first piece had overflowed ten packets, and took two round trips. | 3.3 s | 2.55 s |
| **Lanes to every far follower,** until all offer the version. Mirrors in the third region had waited for the chain. | 4.0 s | 0.97 s |
| **Builders make way,** at 0.1% among 50. Each had kept one of its key's eight places until it committed, so they went eight at a time, and a fix queued behind all. Stages now have places and a window of their own. | 8.9 s | 1.3 s |
| **Builders wait for the third node,** in `release-day` on four cores. Without that it was a stage behind, and a fix after the leader's death waited for it. | 18.2 s | 1.9 s |
| **The lead moves to the publishers,** by Raft's transfer. In `release-day` from `us`, at 0.1%; it took three publishes. | 1.7 s | 0.9 s |
| [The version doesn't wait for a silent node](group-commit.md#a-silent-node), counted from the code | 2.2 s | 0.6 s |

## What it costs

| The publisher's uplink, at 150 ms with no loss, one run each | 1 MB: before, now | 10 MB: before, now |
|---|---|---|
| 50 Mbit/s | | 3.5, 3.2 s |
| 10 Mbit/s | 2.6, 2.7 s | 10.0, 11.2 s |
| 4 Mbit/s | 3.7, 5.3 s, and once 8.3 | 22.5, 25.3 s |
| 1 Mbit/s | 9.9, 12.1 s | 86, 90 s |

Lanes that only crowd a link are given up after 2 s. All but the 12.1 s were measured before closed lanes dropped their unsent bytes, which saved a second there.

- With BBR and no loss, back-to-back publishes of 10 MB take 0.57 s, not 0.37: lanes start each with small pieces. The slowest is as before. Small publishes, the steady farm and a burst of 400 (p99 6.1 and 6.7 s) showed no change beyond the noise of one run.
- Builders go at the pace of the farthest node: 50 took 14.5 s for 130 MB, against 6.1 s without that wait.
- With no lull in 10 s, the lead moves in the middle of an upload. In one run of 20 publishes without pause, one took 7.7 s, probably for that reason.
- The leader sends a fix once for each far follower, and late pieces twice. Four tickets a second allow lanes, so beside a busy farm a far fix may get none.

## Other options

| Option | Why not |
|---|---|
| Whole chunks over 48 connections, after asking (`experiments/far-uploads/wide.patch`) | 4.0 to 4.7 s from 150 ms. Past 32 connections it gained nothing, since one large chunk on a connection that lost a packet set the pace. |
| Uploading to the nearest node | Not built. The leader needs the bytes too, so they cross the same path. It saves four round trips, and only until the lead has moved. |
| BBR on the sockets | Not tried. It needs a module or privilege that a publisher's host may lack. |
| Lanes opened before `missing` answers | Not built. It saves a round trip, but an edited index on a slow link would pay 96 handshakes to send three chunks. |

## Wrong guesses

- The 109 s were put down to stage bytes ahead of the fix on the link. That was there too, but the order in which one key's calls were let in explains a wait until the very last builder.
- That wait for the third node was at first 10 s whatever it did, which is past the 5 s that a fault may cost. It now ends after 2 s in which no batch arrives; in one more `release-day` the fix after the kill took 2.5 s.
- Faster builders looked like pure gain, until the leader died with the third node far behind.
- Three publishes were thought quick enough to move the lead. With one every 10 s, it stayed in `asia` for 53 s after a failover on real machines. One now suffices then; that was tested, but not timed.

## Not explained

On real machines, acknowledgements slowed to 1.4 to 2.9 s while a stage spread, with the origin's hosts at four cores. And one fix amid the builders' start was served after 1.1 s, but acknowledged after 4.7:
that was most likely [the lab's stopwatch](acknowledging.md#the-fix-that-took-5-to-7-s-to-exit).
