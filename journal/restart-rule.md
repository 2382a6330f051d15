# The restart rule

## The problem

Raft assumes that what a node synced is there when it restarts. Operators restore backups, replace disks and revert virtual
machines, and the node can't tell. With the leader down, one follower lagging and the other restored, the two followers elect a
leader that lacks acknowledged publishes. Both Raft libraries do it (`consensus-library.md`). In our simulator, with every disk
taken as current, 366 of 5,000 random histories on three nodes failed, 275 of them by losing a committed entry.

## The cheaper rules, and how each fails

The design was chosen on a simplified model, with no objects, snapshots, changes of membership or real library. Its findings:

| A restarted node counts again once... | What goes wrong | Script |
|---|---|---|
| a leader has been confirmed without it | Of five nodes, B votes for C, forgets, and rejoins the old leader A. D's vote then elects C, with B's stale one. Both leaders have a majority. | `TestForgottenVoteDoesNotMakeTwoQuorums` |
| it has heard every other member | B acknowledges x and is wiped. It hears three nodes before x commits with its stale acknowledgement, and the leader only after that one is wiped too. Three nodes without x elect a leader. | `TestHearingEveryMemberIsNoProof` |
| the same, on three nodes | The empty node elects a laggard. Making it catch up from a leader first deadlocks half of all full restarts, which have none. | `TestEmptyNodeDoesNotElectALaggard`, `TestRestartsResume` |
| its disk matches a mark in memory | Safe only if the mark has term and vote, is written only after catching up, and is erased on a mismatch. | `TestMarkCoversTermAndVote`, `TestOldDiskWaitsForTheMissingNode` |

The common flaw is that a forgotten promise may still be in flight. Committing an entry that names the new boot puts a line in the
log after every such promise. The model lost nothing under that rule in over 3 million runs. Its five-node failures came one to
three times in a million, so they are scripted here. The first three scripts, and the plain case above, also run with the rule
off, and must then lose an entry.

**The price:** when a majority of machines reboot together, publishing waits for every member, or for the admin's word. Restarts of the
process alone cost nothing, thanks to the mark. [Later changes](restart-proofs.md) extended the proof to the store, and added witnesses.

## Building it on a real library

- **Acknowledgements are cut, not dropped.** Raft hears an unproven node's only up to the index that already has a quorum.
  Dropping them would stop the node from ever catching up; cutting to the commit index alone would stop an every-member commit.
- **"Proven" belongs to the message, not the peer.** A vote cast while unproven must not begin to count when its sender is
  proven under a later leader.
- **Boot ids can't be ordered**, so a delayed message could bring a dead boot back. A new boot is accepted only when it echoes a
  challenge that is newer than the last acceptance.
- **The mark holds two positions during a write**, the old and the new. Otherwise a crash between the sync and the mark would look
  like a rollback. Accepting any disk that is "ahead" of the mark is unsafe: a new leader can overwrite entries with ones of an
  earlier term, so an old disk can look ahead.
- **An old disk has an old membership.** The founder of a cluster that grew from one node would be "every member" by itself.
  So nodes that the operator lists, but that the log gives no vote, must be heard first, and must know of no commit that the log
  lacks. This rests on the list being current. If it isn't, and the node hears nobody, nothing stops it.

## What the simulator found

It runs the real replica and the real library on a made-up network, disks and clock (`internal/origin/consensus/replica/sim*_test.go`).
A history is 25 faults under load: crashes, power cuts, old and empty disks, lost objects, one-way partitions, loss, delay,
duplicates, pauses, slow and failing disks, slow fetches, and members being replaced. After every step it checks commits, leaders,
reads and objects against all that went before. At the end, a proven majority must commit, and then every member must answer.

| Bug | Seen | Fix |
|---|---|---|
| **Stale read.** Raft answered a follower's read after that follower had restarted, and the new boot took the answer for its own first read. | 6 in 8,000 | The question names its boot. |
| **One term led twice.** A leader was rolled back and stood for the same term, and raft repeats a vote for the same candidate. Two different entries could then share an index and a term. | 1 in 8,000 | A vote is never repeated. |
| Stall: a node was removed and switched off, and the rest rebooted before any had saved that the removal committed. They waited for it. | in the first 1,000 | A removal is acknowledged after one more entry commits. |
| Stall: the leader had lost the only copy of an uncommitted entry's objects. | in the first 1,000 | A leader gives way if no quorum can fetch from it. |
| Stall: an expiry was applied and its objects freed, and a power cut took the unsynced commit index. The leader then offered an empty node an entry whose objects were gone, and needed that node to commit. | up to 79 in 4,000 | The commit index is synced before an entry is applied. |
| Stall: the same, but with a leader that had lost its objects and knew of fewer commits than a follower. | 1 in 8,000 | It gives way to that follower. |
| Stall: a removed node had the longest log, so it voted for nobody, and it alone knew that it had no vote. | 1 in 50,000 | Without a leader, nodes take each other's commit index. |
| Stall: the last message of a handshake was lost, and the receiver didn't list the sender, so never asked again. | 3 in 100,000 | Every envelope carries the echo. |
| Two split votes in a row made a failover take over 5 s. | 1 in 24,000 failovers | The better of two rivals tries again first. |

Three checks were themselves wrong, and were corrected. The simulated operator gave up halfway through replacing a member. The
demand for a commit judged "a majority is up" only by what running nodes believed, and so by a long-gone membership when the only
one was replaying its log; it now needs the newest membership too. And the stock-Raft runs complained about marks, which they don't use.

One fault was narrowed at first, to spare the objects of uncommitted entries. `audit.md` has a second opinion on these four changes,
restores that fault, and describes the one wait that it can cause.

**Wrong guesses.** We expected that making an unproven candidate win every vote would stop a term being led twice. It doesn't when
no voter has seen the first reign's entries. The model had left open whether a vote must be bound to the candidate's boot: it must.
We also took the commit index for a hint that needs no sync, as Raft does. That holds only while applying frees nothing. Syncing it
took one caller's commit from 0.8 to 1.7 ms, and 64 callers' from 0.13 to 0.15 ms an entry. Having the origin ask for the sync
before each expiry would save that, but would leave a rule for every caller to remember.

After the last fix, and with that fault still narrowed, seeds 1 to 100,000 on three nodes and on five showed no violation and no stall: 5 million faults, 8.1 million
acknowledged entries, 12.9 million reads, 740,000 snapshots fetched and 239,000 members replaced. The command is in
`docs/consensus.md`; `go test` runs 40 seeds of each size.

## Does the simulator notice?

Each part of the rule was taken out in turn, and 1,000 random histories and the scripts were run.

| Taken out | Histories that fail | A script fails |
|---|---|---|
| Unproven votes don't count | 62 | yes |
| Unproven acknowledgements don't count | 821 | yes |
| Unproven nodes confirm no read | 0 | yes |
| Every member is a quorum | 1,000 | yes |
| Listed nodes must be heard | 0 | yes |
| The proof names this boot | 148 | yes |
| The proof needs the objects | 143 | no |
| The mark is written only while proven | 10 | no |
| A restarted follower's progress is forgotten | 372 | yes |
| Messages name the receiver's boot | 89 | yes |
| The challenge | 2 | no |
| Entries wait for their objects | 1,000 | yes |
| A stuck fetch gives way to a snapshot | 15 | yes |

The second row was 0 at first, and the third had no script. Too small a quorum loses an entry only in a rare history, so the
simulator now checks each commit's quorum directly. Random histories alone would have passed a broken rule.

## Failover

Simulated time from losing the leader (and, of five, one more node) to the next acknowledged entry, with up to 20 ms each way.
5,000 seeds for each cause and size; the worse of the two sizes is shown.

| The leader is | Median | Longest |
|---|---|---|
| killed, so its connections close | 0.25 s | 2.4 s |
| cut off | 1.7 s | 2.6 s |
| able to send but not to hear | 1.8 s | 2.8 s |
| unable to write | 0.30 s | 1.1 s |

Disks, fetches and the state machine run beside the heartbeats, so syncs of 3 s and freezes of 1 s depose nobody.
