# A build farm across regions

With nodes 80 to 150 ms apart, 0.5.0 committed 3.6 publishes a second. Each held the head for three round trips: an order to a follower, its fetch, and the log.
Figures are from `slipway-lab farm`, one run each on four cores of a busy machine, unless they say otherwise. The commands share those cores with the nodes.

## The roofline

A publish needs one round trip to the nearest follower, 80 ms, and about 15 ms to start a process. So 50 builders could make 520 publishes a second. On 32 quiet cores they make 235 to 261.

| Round trips of a lone small publish | Before | Now | Floor |
|---|---|---|---|
| Leader to follower: `begin`, the tree, the log | 1 + 2 + 1 | 1 | 1 |
| Publisher to a follower, to confirm the leader, beside the rest | 3 | 2 | 2 |
| Publisher to leader: TCP, TLS, `begin`, `missing`, `upload`, `publish` | 6 | 5 | 3 |

These are counted from the code, and a far publisher was not timed. Its floor needs ids that the origin doesn't issue, and content inside the request.
The nodes' syncs in series are unchanged at seven, but a group shares them: pack and catalog on the leader, those and the log on a follower, then the commit index and the version.

## Each change

Each row adds to those above. The first two were measured while other work shared the cores.

| | 50 builders, a second | 400 at once, p99 | Lone 20 kB | Lone 10 MB: median, worst |
|---|---|---|---|---|
| Before | 3.6 | 60 s for 200 | 0.55 to 0.73 s † | 0.7 to 2.1, 3.3 s † |
| Turns on the tip, groups, and objects pushed beside the entry | 36 | 21 s | 0.39 s | 1.9, 3.5 s |
| Endorsements, no early connections, and reads that don't wait for each other | 94 | 6.5 s | 0.22 s | 1.0, 2.1 s |
| Unconfirmed tickets, and bulk pushed over 16 open connections, nearest first | 92 to 104 | 4.6 to 5.8 s | 0.14 s | 0.29, 0.66 s |

† On 32 quiet cores. Changes within a row were not timed apart. Of four later runs of 10 MB, one had a median of 1.0 s, beside a full test run; that was not traced.

| Choice | Rejected |
|---|---|
| One entry for a group | An entry each, pipelined, needs no new format. But each costs every node its syncs, and every mirror a checkpoint. |
| A verdict names its parent's tree | The number alone would do, until a proposal's outcome is unknown: another version may then take that number. |
| A call of its own for pushed objects | In the entry, a takedown couldn't erase them. On the log's stream, they would delay heartbeats on a slow link. |
| Groups set out a quarter of a commit apart | Unspaced, the first four publishes took the four places, and the rest waited a round trip. |
| A turn that expires | A budget of steps must foresee every slow thing. Hostile patterns, a stalled read and a starved thread now all cost the others 100 ms. |

## A large publish

It is judged once, beside the others. Then each rule is asked whether the changes since matter to it, and if none does, the two trees are grafted, at the cost of the others' changes.
A test that compares this with a fresh judgement found two holes at once: a deletion beneath a folder that had become a symlink, and an excluded path that `--delete` named.

Its entries can't keep their first stamp: a path may have come and gone meanwhile under a later one. So they are remade with a stamp that the head has yet to reach.

| A million paths among small publishes | Slowest small one | The large one |
|---|---|---|
| 0.5.0, nodes side by side | 12.5 s | |
| The lead guessed from the count, which missed once | 0.59 s | 76 s |
| The lead includes the first copy's measured time | 0.58 s | 55 s |
| The same, with a fault run and tests on its cores | 1.03 s | 142 s |

Its first pass ended after about 30 s, so the others' speed nearly doubles its time.

## A silent node

The 2 s were the question about a recovery. No publisher can tell a silent node from a recovered one on a slow link, so someone must wait. But once a version has been made without
the absent member, a recovery on that member lacks it whatever later publishers do. So one wait was made to stand for five minutes (`experiments/group-commit/shared-silence.patch`).
That [lost publishes](bugs/new-shared-silence-hides-recovery.md), and was taken out. **Every acknowledgement beside a silent node still takes 2 s, which misses "as with none". The version no longer waits for it.**

| Option | Beside a frozen node | Verdict |
|---|---|---|
| One wait in five minutes | 0.14 s | Four of five publishes after a recovery were acknowledged and lost. |
| After one full wait, only the member's usual round trips | Not built | The leader knows its own link to the member as it was, and not the publisher's as it is. One lost SYN takes 1 s. |
| A few times the publisher's own TCP handshake | Not built | A proxy completes that at once, and a cut link never. |
| A lease that `recover` waits out | Not built | Somebody must grant it. The absent member can't. If a publisher's silent wait renews it, one who can't reach the recovered node excuses one who can, as above. If mirrors do, `--without silent-mirrors` voids it. If each publisher keeps its own, it still waits once a lease, and `recover` stalls for as long. |
| Each publisher waits, and then sends | 2.1 s, and the fleet starts then | Publishers wait side by side, and beside their uploads. A host that refuses the connection costs nothing, and `member remove` ends the wait. |
| **Each sends after 0.5 s, and believes the reply after 2 s** | 2.0 s, but the fleet starts at 0.6 s | An upload and its commit now pass within the wait. |

**Why that is as safe.** What must hold is that a publisher who can hear the recovered node within 2 s reports nothing that left-behind nodes decided. It asks the same servers, from the same moment, for as long, and returns no
outcome of any kind before that ends. If it has heard of a later key list by then, it throws the reply away and sends the same request with that list. Left-behind nodes stop at the list before they look at the request, so the second
reply is the true origin's. If there is none, the publish exits 8. The test that broke the shared wait, with a reply after 1.5 s, passes, and fails without the second request.

That argument forgot a run that is killed in between, [whose rerun believed the left-behind nodes](bugs/new-rerun-believes-left-behind-nodes.md). Settling an earlier run's request now waits for the same answers.

**What it costs.** If the recovered node takes between 0.5 and 2 s to answer, the left-behind nodes make one more version before they stop. Nobody is told that it was saved, and it is like those that they make for any publisher who can't reach that node:
a mirror that hasn't heard of the recovery may serve it until it does. An origin whose disks have lost a rotation may likewise sign one more. A dry run still waits first.

## Confirming the leader

Signed endorsements alone [let removed nodes pass for the origin](bugs/new-endorsement-needs-no-address.md). So each signer had also to answer a handshake at a listed address, beside the commit. That handshake now carries the endorsement itself.
On four cores, alternately, twice each but for the burst:

| | Lone 20 kB | 50 builders, a second | 400 at once, p99 |
|---|---|---|---|
| Endorsements alone | 0.14 s | 90, 97 | 3.5 s |
| **With the handshake** | 0.18 s | 76, 84 | 5.2 s |

## Catching up

Taking a laggard's latest 256 trees together, before the newest alone, cut 150 entries from 28 round trips to 22, handshakes included. Failover with a follower 100 behind takes 4.5 to 4.7 s:
0.7 for the election, nearly 3 for 2 MB on cold connections, and 0.5 for the new leader's wait for mirrors.

Fault runs with far nodes found two stalls:

- A node on an old disk took 16 s. A snapshot's versions began with 17 trees in turn. Gathered, 140 take 18 round trips and not 97.
- A publish took 5.5 s over a failover. It waited for the old leader's copy of its upload, and then began again and waited 2 s for news. Those now overlap. A large tree's nodes also no longer share the entries' connection.

## 170,000 versions

`experiments/group-commit/versions.sh`, one node and a mirror. The pace fell from 770 a second to about 300, with a worst wait of 13 s. The mirror kept 23,288 of them, and peaked at 165 MB.
**The origin peaked at 826 MB, and took 9 s to restart.** A lone publish still took 0.06 s. Every root is in the state and in each snapshot, which is the likely cause and is not fixed.

## Patches on upload stay

`experiments/group-commit/upload-patches.sh`: at 10 Mbit/s, an edit of Debian's gzipped index takes 1.4 s with them and 10.5 s without.

## Wrong guesses

- Groups alone were to meet the target. But each command opened 18 connections whenever `begin` took over 8 ms, and on two cores 400 builders didn't finish in 170 s. They now take 12 s.
- Confirming the leader was thought to hide behind the upload. With a small upload it was the longest step.
