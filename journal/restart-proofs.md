# What proves a restarted node

[The restart rule](restart-rule.md) first had two proofs, a mark and an entry that names the boot. Checks from outside found one wrong
answer and three stalls in 0.3.0. This page says how each was closed, and what was considered.

## A mark says nothing about the store

With `store/` emptied beside a current log, a node matched its mark, answered at once with an older `/latest`, and was shown as a follower.
Replacing three disks in turn, waiting each time as the manual says, lost an acknowledged file.

| Option | Verdict |
|---|---|
| Put the store's newest version in the mark too | Catches an old or empty store, but not lost packs, and ties every commit of the store to the log's mark. |
| Treat such a start as a reboot | Safe, but the node would need a quorum without it. With one node dead, it could not come back though its peer has every object. |
| **Two conditions: the log is current, and the store is whole** | Chosen. The store is checked at every start. A sound one passes with no network and no write, and a bad one is refilled with no quorum. |

The check also covers the entries that are in the log but not known to be committed. The node has acknowledged them, so they may have been
committed on its word. A full disk must not fail the check: only the log can expire versions, and it needs a proven leader.

## A planned reboot with one node dead

Witnesses were [later deleted](old-evidence.md).

The stopping node hands its mark to the peers. The obvious form, where it also keeps its own, is unsafe:

1. A is down. B stops, C remembers B's disk, and the operator copies that disk, as the manual's backup does.
2. C is cut off. B starts with its own mark, and commits x with A, which is back.
3. A goes down. B is restored from the copy and rebooted. C confirms the disk, and the two lose x.

Only one disk was ever rolled back. Neither B nor C can tell this history from a plain reboot, so one of the two proofs has to give way.

| Option | Verdict |
|---|---|
| The witness's copy expires | Safety would rest on clocks, and a paused machine's. |
| B takes a refused connection as proof that C's copy is gone | A firewall refuses too. |
| B erases its own mark | Safe, but restarting B and then C would stall, unless C kept the copy on a file. |
| **B's mark lists its witnesses, and counts once one has accepted the new boot** | Chosen. Any boot of C will do, so the copy can live in C's process. |
| Take witnesses at every stop | No gain while the others are a majority, and each stop would then depend on its witness. |

**The cost:** if B stops with C as its witness, C dies and A comes back, B's mark no longer counts, and 0.3.0 would have gone on. That takes a
vouch. The commonest way into it is to stop a whole cluster and start two nodes, so a node takes no witnesses just after another's planned stop.

On five nodes the log can prove a boot that neither witness has heard, through a leader that is not a witness. So a witness looks through its log
before it testifies. A first draft had it forget its copy whenever it exchanged entries with another node, which a delayed farewell defeats. A second refused on
any later entry for that node, and stalled in 1 of 10 scripted runs: the leader named the new boot before the other witness had accepted it.

A vouch bypasses the witnesses. That is why it also asserts that the missing members are down: step 2 above, with a vouch, is the one history left.

## An entry whose only copy is lost

A leader logs a publish that no follower gets, everything reboots, and the leader has lost its packs. Every vote is needed, its log is the longest,
and nobody can fetch from it. The cure was to empty its folder by hand.

| Option | Verdict |
|---|---|
| Cut the log | Raft has no call for it, and a node that deletes entries on its own judgement is a new way to lose one. |
| A leader whose followers can't fetch takes its entry for lost | Unsafe. The fault may be the network's, while the other holder of a committed entry is the one that was wiped. |
| **Once every peer has said that it lacks an object, vote as if the log ended at the commit index** | Chosen. Nothing is deleted until a leader overwrites it in the usual way. |

Such a vote keeps the standing that its sender had when it was cast, so it counts only where every member's does. The simulator's operator, who
wiped a stuck leader, is gone: random histories must now end without one.

## A member that never started

A listed node with no vote was waited for, in case this log's membership was old. But for all of a log's voters to be unaware of a promotion, a majority
of them must have been rolled back, and that is a minority of the later cluster only if it has at least two more nodes. So one silent node is ignored after 1.5 s, and
two are waited for (`TestTwoSilentNewcomersAreWaitedFor` loses an entry otherwise). A one-node origin with one newcomer is the weak spot: two nodes
tolerate no rollback, so nothing is promised, and only a newcomer that can be reached stops an old founder.

## Disks that are known to be old

A one-node origin on a backup logged that its disk was old, erased its mark, and signed a used number again. So did three nodes restored together.
Refusing to start would fix only the first. Now a mark that is ahead of its disk is kept, void, and votes carry the log's former end. A candidate
that is behind a majority's former logs is not elected. If two of three disks are wiped and the third has everything, it still leads and nothing is lost.

## Found by rereading the warnings

| The manual said | What could happen | Now |
|---|---|---|
| Keep each node's list of members current | The founder of a cluster that grew from one node gets a new disk and its first config. It elected itself in its first millisecond, before any peer could greet it, and began a second history (8 of 10 scripted runs). | An unproven sole voter listens for 0.5 s. That is added to a one-node origin's first start, and to each after a reboot. A founder that is also cut off is still not stopped. |
| The mark's folder must be emptied by a reboot | A mark kept on a disk comes back with a snapshot of that disk. | The mark names the kernel's boot. |
| Reboot a virtual machine whose memory was restored | It carries on as a proven boot that has forgotten its promises. | **Unchanged.** Peers could notice a counter in every envelope going back, but the header has no room that 0.3.0 would skip, and a peer that saw nothing since can't. |

## What the simulator found

It gained planned stops, vouches, stores lost under a current mark, and histories that stay at a bare majority.

- A leader that was proven by a vouch did not count its own earlier acknowledgements until its next write, which never came.
- A node with a lost entry first voted as if its log ended just before that entry. In 2 histories of 20,000 an earlier uncommitted entry kept its log the longest,
  so it neither stood nor voted.
- Seed 17540 of three nodes stalled on an older fault. A sync failed, the process restarted, read the unsynced commit index from the cache, and freed an
  object. After a power cut its snapshot named that object, and it had to lead. Now a start writes the log again before it replays it, and the simulator checks
  every freeing against the synced commit index, which showed the fault in 1 history of 1,000. A full disk is let off, since it must still serve. A disk that
  fails in any other way no longer serves after a restart.

After the last fix, seeds 1 to 20,000 on three nodes and on five showed no violation and no stall, in a million faults. So did 10,000 of each size at a bare
majority, just before the fix to the vote of a node with a lost entry.

Each part was taken out in turn, with 500 histories of each kind and size:

| Taken out | Histories that fail, of 2,000 | A script fails |
|---|---|---|
| The store is checked at a start with a mark | 50 | yes |
| The log's last entries are checked too | 5 | yes |
| A node with a lost entry votes as if without it | 2 | yes |
| A mark that lists witnesses waits for one | 12 | yes |
| A witness testifies once | 8 | yes |
| Every witness must testify | 6 | no |
| The testimony must match the disk | 0 | yes |
| A witness searches its log | 0 | yes |
| Two silent newcomers are waited for | 0 | yes |
