# Evidence that outlives its truth

Independent tests of 0.4.0 found that each of a node's [proofs](restart-proofs.md) could go on counting after it had stopped being true. This page has the
choices made in mending them, and the argument for what is left.

## Witnesses

We had promised three things: nothing acknowledged is lost; after restarts of processes a majority is enough; and a planned reboot beside a dead node needs no command.
No design keeps all three. With A down, B is stopped and its disk is copied. Then:

1. B reboots, and meets C. By the third promise they must publish.
2. Or C goes silent, and B restarts and meets A. By the second promise they must publish x, since C may be dead. But C was only cut off. A goes down,
   and B is rebooted on the copy and meets C.

B and C are in the same state at the end of both, so they publish without x.

| Option | Verdict |
|---|---|
| B's mark waits for its witness (0.4.0) | Gives up the second promise, after any shutdown that isn't both quick and idle. A vouch then loses x. |
| The witness's copy expires, and B's mark counts after that | Safety would rest on clocks, and the wait would be longer than any reboot. |
| The witness checks the log file's change time | A volume's snapshot keeps it, and that is a documented backup. |
| Hand the mark over only if the machine is going down | SIGTERM doesn't say. It would keep the whole mechanism for one init system. |
| **Delete witnesses** | Chosen. It gives up the third promise, for one command that `status` prints, and removes 300 lines. |

## A mark on a machine that the node has left

Only the other nodes can know. The node had no mark on its next machine, so an entry named that boot, and whoever can be elected holds the entry. The header of an envelope is fixed,
so the boot id carries the lineage: its upper half, and in its lowest bit whether the log has named it. Boots of 0.4.0 are always odd, which means that they are believed as before.
A mark that is carried over from 0.4.0 takes the lineage of the last boot that its log names. Leaving it without one kept the loss for every machine that had been left on 0.4.0.

Three details were needed. The node applies the rule to itself, or it could catch up as far as a laggard and then stand. A lineage is believed again only once its new name has
committed. And a leader names only a boot that has answered it, so that a dead boot can't supersede a live one.

It can't cover a node that was vouched for on its next machine, where the only other node that is up later was down throughout. Nor two nodes of five that both return, with a third
that was down throughout. In both, every node that is up is as it would be after a plain restart, when it must go on.
Only an outsider can tell, so a leader that misses a member asks its mirrors. They get half a second, since every publish waits for that, and nothing if the member was heard a moment ago, as in a plain failover.

## A mark that is restored

A mark now rests on a change time, which the kernel sets and no copy keeps. A file system's snapshot does keep it, which is why marks belong in memory. We considered refusing a
folder that isn't memory-backed, but that would stop set-ups that are safe because nobody snapshots them. Restored memory can't be told from a pause: the node and a peer that was
down meanwhile are bit for bit what they were.

## A node that is alone

A sole voter on a volume's snapshot, after a reboot, has the same disk and memory as one whose power was cut at the moment of the backup. An empty founder with its first config is the same as on its first day.
Both must work, so only an outsider can tell them apart: a peer, a mirror or a publisher. Each of those is now asked or heard before a publish. Waiting for all mirrors would let one
volunteer's dead server stop the origin, so they get 3 s. If no outsider who knows is heard, a number is used again. The origin halts when one is heard later.

A backup that was copied file by file does differ from the original, though not from a folder that was moved. So a sole voter asks the admin which it is.

| Evidence of a copy | Verdict |
|---|---|
| Device and inode | They change at a remount on some file systems, and a folder that is deleted and restored often gets its inode back. |
| Change time | `chown -R`, which container runtimes do at each start, and `cp -al` move it on the original. |
| **Time of creation, of a file that is often replaced and of its folder** | Chosen. Mirrors already use it. Where it isn't kept there is no check. |

## Finding a fork

| Option | Verdict |
|---|---|
| Followers compare heads with the leader each second | The forked node counts until then, and if it is elected first, the sound nodes take themselves for wrong. |
| An id for each founding | Misses a fork from a backup. |
| Random terms, so that raft sees the difference | A fork with the higher term would win elections among nodes on 0.4.0. |
| **Compare the entries that name boots** | Chosen. Every fork begins with one, they are few enough to keep in snapshots, and the check comes before raft sees a message. |

## Two members that never started

Three logs that show two learners look the same after a power cut as after both were promoted behind one voter's back and the other two were restored. So either the restart waits,
or the promotions do. Making every promotion wait for all voters would block the replacement of dead nodes, which is when members are most often added. So learners are guarded only if there are
several, and every voter is up when the last is added. A leader on 0.4.0 would ignore the guard, so none is set while a voter runs it. A new member that is itself started on 0.4.0, and is elected between
the two promotions, would still ignore it.

## Checks

The simulator ran 1,500 seeds of each kind and size after the marks' change, and 2,000 after the last, with no violation or stall. `slipway-lab faults` ran 8 seeds, 4 upgrades from 0.4.0
and every drill once, with no violation.
