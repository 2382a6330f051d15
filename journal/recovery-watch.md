# `recover` pays for the nodes that it leaves behind

**Problem.** A majority that misses a member can't tell a death from a recovery behind a cut. Release 0.7.0 made every publisher pay for that: each waited 2 to 4 s
beside a silent node, and [a lease](left-behind-lease.md) from 16 sampled mirrors stopped publishing when a voter died with a third of the fleet.
It still lost publishes, since `recover` went on beside a majority whose fresh heartbeats its own mirrors had. What old nodes had acknowledged was left in a tar on their disks.

## The rule

1. If the nodes that gave no log could be a majority, `recover` watches for 75 s, and refuses if the newest heartbeat on any server advances. Check-in replies carry the heartbeat.
2. It must hear over nine tenths of the listed mirrors to the end, or be told to give them up. It then hands them its key list, and each brings that to its check-ins.
3. A publisher doesn't wait if the absence is under 60 s old, or a tenth of the fleet has checked in within 30 s. Without that tenth, a fleet of ten or more stops, and a smaller one's publishers wait as before.
4. The recovered origin keeps asking the old nodes. What it lacks becomes a suspended stage.

`origin/fence/rule.go` has step 3, and derives the times from `replica.MarkLifetime`.

**A wrong guess.** The lease's page took a wait in `recover` to gain nothing. But a node that is stopped or paused for 70 s is unproven, and then needs every voter or the admin's word. So the wait fences such nodes for free.

| Option | Why, or why not |
|---|---|
| Judge a heartbeat's age, with no wait | It trusts two machines' clocks, refuses just after a real loss, and fences no paused node. |
| Refuse when any one mirror's heartbeat advances | A mirror that catches up from another would refuse a sound recovery. |
| Mirrors put the key list in their chains | A recovery may be abandoned before its node starts, and they could then follow no other. They keep it aside, as old nodes do. |
| A flag of its own for giving up a tenth of the fleet | `--without silent-mirrors` already gives them up, and scripts use it. |
| Count the fleet by its grants | Ten keys that were never used would stop publishing when a voter dies. |
| Count it by the present list | A leader that is cut off with 60 of 600 soon lists 60, and then needs six. So the fleet only grows while a voter is absent. |

## Measured

Three nodes and one mirror on four busy cores; five small publishes each.

| | 0.7.0 | Now |
|---|---|---|
| All nodes well | 0.07 to 0.14 s | 0.07 to 0.17 s |
| A follower paused for 10 s | 4.06 to 4.10 s | 0.08 to 0.25 s |
| Paused for 70 s | 4.04 to 4.05 s | 0.05 to 0.07 s |

Four builders went on publishing to a majority behind a cut, with no mirror, through a whole recovery. About 5 s after the cut healed, their 639 acknowledged versions were a stage, and its landing lacked none of their files.

## The model

`origin/fence/model_test.go` runs the real rule through every order of pauses, cuts, check-ins and a recovery, in steps of 5 s: 19,910 states for each size of fleet.
After a recovery, old nodes acknowledge only if they ran during the watch and were not in steady touch with a mirror that it heard. They skip the wait, or go on at all in a large fleet,
only with a tenth that was given up, or for 30 s after a check-in that fell between the last look and the key list's arrival.

| Without | The model finds |
|---|---|
| The last 15 s of the watch | Nodes that were paused through it acknowledge. |
| The key list on the mirrors | A large fleet's old nodes go on once the cut heals. |
| The heartbeat in replies | The recovery goes on beside nodes that its mirrors hear. |

It leaves out vouching, frozen clocks, a return of all the voters together, `--watch 0` and mirrors on 0.7.0. Each can let old nodes acknowledge, and step 4 is the answer to all.

## The returning stage

| Question | Choice | Why |
|---|---|---|
| Who calls? | The recovered leader. The log has the addresses. | Old nodes' credentials are void, and they may not know a new member's address. The call also fences them. |
| What may it read? | All, with a permit from the new online key | A follower whose leader died at once has an acknowledged version only in its log, where its objects are private. The tar missed that version. |
| Which versions? | Those after the newest that the origin can show to be an ancestor | Numbers can't tell, since a recovery may keep other content under one. |
| What does a revision expect? | What the old version replaced | Judged against the present head, it would silently undo an index that was published since. |
| How often? | Once: the log remembers each return | A dropped stage must stay dropped, whichever node leads and however many mirrors offer it. |
| Damage? | It is left out and counted. Another server's copy makes a second stage if it has more. | One rotten listing used to stop the whole tar. A path in a lost listing must not look deleted, so each deletion is then looked up. |
| An embargo? | No | The files were public, and their builders may publish them again first. |
| Land by itself? | No | The key was retired, perhaps for a reason, and `--up-to` would be undone. |

**Tars that stay.** `recover` writes one for the other side of a fork, when no origin runs yet. A mirror writes one if the origin can't fetch from it, as when it has no key.

**Where it is weaker than the lease.** A running majority that is cut off with a tenth to a half of the mirrors, or from all of a small fleet, used to stop and now goes on. That is forced:
such a cut and the death of a voter with those mirrors bring the same messages. Only versions come back, so every other change still waits for the absent member.
