# Old and empty disks: wait for an outsider

0.5.0 could lose an acknowledged publish in three ways that [its journal](old-evidence.md) had called unfixable. A model reproduced each on the real programs:

| History | Result on 0.5.0 |
|---|---|
| A node is moved and vouched for, and later starts on the machine that it left | Version 2 was acknowledged twice. |
| A one-node origin's volume is rolled back, and the machine reboots | The same |
| A one-node origin's volume fails to mount | It acknowledged a new version 1. |

Each old argument ran: two histories look the same, and in one the node must go on by itself. The first half holds. The second was our own promise, and we have narrowed it.
Three nodes still need no command for any minority's failure, a rolling reboot, a power cut of all, or a quick restart beside a dead node.

## A mark on a machine that was left

| Option | Verdict |
|---|---|
| A mark never proves a disk | Deletes lineages and seals. But every restart beside a dead node, as in an upgrade, would need the admin. Not built. |
| The mark lapses, and every vouch waits that long | Needs no way to notice a move. Adds 75 s to each outage that a vouch ends, mostly after plain reboots. Not built. |
| The mark lapses, and every start without one waits that long | Deletes lineages. A rolling reboot would stay a node short for 75 s more at each step. Not built. |
| **The mark lapses, and a vouch waits if the node has moved** | Chosen |

The old process ends before the new one starts, so only the two clocks' rates matter. The lifetime is 70 s and the wait 75 s. We had meant to use 60 s, but a mark of 0.5.0 can be dated only by
its last write, and an idle origin writes once a minute. The mark is checked against the wall clock and the monotonic one, since the first can be set back and the second stops in sleep.

A move shows in `log/place`, which has the host name, machine id, kernel boot and mark folder. Times of creation alone would miss a volume that is copied block by block.
The host name decides only the wait, and not whether a mark counts, since a container may get a new one at each start.

We had hoped to delete lineages and seals too, and could not. A node that is proven by an entry on a spare machine can be back within 70 s, and so can a copy of a mark.

## One node

| Option | Verdict |
|---|---|
| Always wait for a vouch | Safe, but a power cut at night stops publishing until morning. |
| Wait for every mirror | One volunteer's dead server would make that the same. |
| Go on after any one mirror | The one that answers may be the one that was cut off. |
| Serve meanwhile, and refuse only changes | `/latest` would go back, and a lost takedown would expose its file. |
| **Three in four of up to 16 mirrors, and none has more** | Chosen. The share is a judgement, and was not measured. |

We first wanted a mirror to be exactly level. That proves no more than "not ahead", since a waiting node still announces its head, and so makes its mirrors level.
A mirror that gives no head, as after its own reboot, doesn't count for the disk: it may be on the same snapshot. What one mirror has proved against a disk is saved in the log.

`recover` must be followed by one plain start. A flag on the disk would come back with a snapshot, and a mark would be in root's folder and not the service's. So the flag holds only
in the kernel boot that wrote it. Within that boot, the mark of the first start shows any rollback.

Since a lone node no longer starts histories unasked, the code that told such histories apart is gone: trails, branches and rivals. One case got stricter. If a copy has gone on, after a wrong vouch
or with `trust_own_disk`, the original now needs `recover` and not a vouch. Both may have used the same numbers, and only `recover` takes fresh ones.

## Founding

| Option | Verdict |
|---|---|
| A flag on the node's first start | It stays in the service's file for ever. |
| A token in the node's config, which the node erases | Configs are read-only under systemd and in containers, and get deployed again. |
| Always a separate command | Breaks every script that follows 0.5.0's manual. It is the fallback, `slipway found`. |
| Let empty nodes elect a leader, and hold back only the online key | The stray log would leave a mark that speaks against the real disk. |
| **A token beside `admin.key`, which its first call spends** | Chosen |

The token is deleted after the founding and before anything else is sent. So a founding that is cut short can be repeated, and nothing is acknowledged while the token exists.
It ends after a day, because the manual says to back up what `init` wrote. At first `status` didn't spend it, as it needs no key. A script that waited with `status` then hung.

## What a node may do

Five gates each checked their own subset of the reasons for which a node may not act. They now ask one table. Writing it showed that a node which was removed, or left behind by a recovery,
still gave files by hash, though it gets no more takedowns. The first draft also stopped an unproven node from giving them. A test that wants 451 from such a node failed, and rightly: an object is checked by its hash, so only takedowns matter there.

## What remains

As of 0.7.0: [memory that is restored](bugs/026-mark-restored-with-log.md#in-070) where no clock shows it, and [a wrong word](bugs/wrong-word-starts-a-second-history.md) with no witness.
Clones, marks on disks, and lone nodes on snapshots [were closed](bugs/003-old-folder-keeps-its-mark.md#in-070) in that release.

## Checks

The simulator ran 600 seeds of each kind and size, and 151 of each size with vouched moves, with no violation or stall. Each rule was then taken out in turn: the wait, the lapse, the renewal, the lone node's wait, and founding. Tests failed for each.
