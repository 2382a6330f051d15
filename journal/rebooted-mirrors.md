# What may a mirror offer after a reboot?

A mirror on a restored snapshot is, bit for bit, a mirror that was rebooted. A model rolled one back on ext4, and `/latest` went from 2 to 1.

| Option | Outcome |
|---|---|
| Tell a copy by a file's time of creation, as 0.5.0 did | A snapshot keeps that. Deleted, since a copy on another host or path has no mark either. |
| Take the origin's record of the mirror's last report | Only a mirror with a key has one, and it lags by seconds. It still raises the floor, but clears no doubt. |
| Withhold every current version, `/head` included | A slow mirror would leave the list after each reboot. With the origin down, a power cut would leave no client able to pin. |
| **Withhold only `/latest` and unpinned URLs** | Chosen. Their readers remember nothing. Slipway's clients have a floor of their own. |

With no mark, the mirror asks the origin for a head that a quorum confirms. At the same time it asks the origin's nodes, its peers and the mirrors in `repo.toml`
what they have heard of, and takes the highest after at most 5 s if the origin can't say. It may have offered anything up to that version, so it waits until it
holds it. Only then does it write a mark, or a restart would clear the doubt.

A peer that knows of no version doesn't count. One that is in doubt itself does, or a fleet that rebooted with the origin down would stay dark. So a mirror
can still go back while the origin is down and no peer that answers knows better.

**Cost.** A mirror that is rebooted while it is hours behind gives 503 for unpinned URLs for those hours. One that can reach nobody needs `trust_own_disk`.

## Peers no longer count

That was 0.6.0, and [a model showed the hole](bugs/restored-mirror-believes-a-stale-peer.md).

| Option | Outcome |
|---|---|
| Count no peer that is in doubt | It passes that case. But a peer that was only slow, or restarted, has a mark and is just as far behind. |
| Ask most of the listed mirrors | The last version before an outage may have reached this mirror alone. |
| **Take only the head that a quorum confirms** | Chosen. A mirror with `--source` needs that, or an answer from all of its sources, since any may have given it a version, and one of them out of doubt. Our first rule needed all out of doubt and never asked for a quorum: a model found that two mirrors which name each other then waited for ever, and that one dead origin node held a mirror up. |

An empty mirror still takes any answer, or none could be added during an outage. **Cost:** a mirror that reboots while the origin is down withholds `/latest` and unpinned URLs until it is back, or the operator gives `--trust-own-disk`.

## An upgrade from 0.3.0

0.3.0 wrote no mark, so its mirror starts in doubt when it is upgraded, whether it stopped or crashed. With the origin down and no peer known, it withholds `/latest`.
A model's test of upgrades called that a fault. We left it: that folder is bit for bit a backup that 0.3.0 made, and a restore is a likely time for an upgrade.
To trust it once would let `/latest` go back for exactly those mirrors. Numbered URLs and Slipway's clients work meanwhile, and `--trust-own-disk` ends it, which was checked on the test's data.
0.4.0 and 0.5.0 write the mark. The changelog says to upgrade such a mirror while the origin is up.

## Pledges

A mirror that needs a day for a version is always behind, so each reboot blanked its `/latest` for a day. The brief wants it to serve its older version.
Only a fact outside the disk can tell that reboot from a restore, and it must be an upper bound on what was offered. The origin's record is a lower one.

| Option | Outcome |
|---|---|
| The origin records each version before a mirror offers it | 600 writes for each publish, and no mirror could switch in an outage. |
| The mirror reports its version at a clean stop | It misses power cuts, and is wrong after a later run that never reached the origin. |
| A pledge in the replicated log | It outlasts a failover, but is a new command and two entries for each slow transfer. |
| **A pledge in the leader's memory, only while far behind** | Chosen. Losing one is safe, so it needs no disk. |
| Don't switch until it has ended | Simpler, but an outage would hold back Slipway's clients too, who need no pledge. Only `/latest` waits. |

Four things make it an upper bound. The leader draws the ID, so a late request can't revive one. A quorum confirms each call in the term that holds the table, so a deposed leader neither ends nor upholds one.
The ID is on the mirror's disk, so an older snapshot, or another mirror with the same key, has nothing to show. And `/latest` is held before the ID is saved.

It would take two restores to fool it: one to before the pledge, a run in which `/head` is answered and no pledge is asked for, and one to during it, all under one leader.

## Witnesses

Pledges made the rare case safe by failing in common ones. A model's recorded fault runs of 0.7.0 found three:

| | 0.7.0 | Now |
|---|---|---|
| A mirror is current when it stops, and behind when it boots | 503 until it has caught up | Its version |
| It reboots while the origin is down | 503 until the origin is back | Its version, if a peer or a node has stayed up |
| The control port is blocked during a long transfer | `/latest` freezes, and gives 503 once that version has expired | `/latest` follows |

So we gave up the strict upper bound. Other servers remember the last version that the mirror told them of, and the work went into making that record hard to outrun.

| Option | Outcome |
|---|---|
| Serve whatever is on the disk | A restored snapshot takes `/latest` back. |
| Pledges with a time limit, kept in the log, and one at each clean stop | Three repairs, and still nothing for a power cut or an outage. |
| Trust the leader's record of check-ins | It trails a switch by up to 5 s, and another 5 s across a failover. A mirror whose control port is blocked leaves it stale for good, and then a backup passes. It needs a key. |
| Offer a version only once a witness has it | A strict bound, but a round trip before each switch, and it freezes `/latest` again whenever the witnesses are away. |
| **Tell several servers, on their public ports, as the commit begins** | Chosen. The reports travel while the disk syncs. Every origin node hears for itself, so a change of leader loses nothing, and the log has no part in it. |

Only the chosen one was built. The others were rejected by reasoning. What it took to make it sound:

- **A mirror in doubt reports nothing.** A restored one would otherwise give a fresh witness its old version, and be believed after the next reboot.
- **Witnesses keep nothing on disk.** One that was down may have missed a switch, and must not answer.
- **It waits for every witness, up to 3 s,** since the quickest may be the one that was cut off. If the origin's head is no newer than the disk, that ends the wait at once.
- **Peers stay witnesses when the plan changes.** Our first thought was to use the peers of the moment. But a backup names the peers of its day, and those would remember exactly the backup's version.
- **Two names.** A random one on the disk misses a backup that is restored after an empty disk has served in between. One derived from the key misses a whole machine restored with its old key. It reports under both.
- **A witness's number only lowers the wait.** The bound is the lesser of that and the origin's head, so a liar can do no worse than 0.7.0 did to a sound mirror.
- **Bursts.** 600 mirrors at ten versions a second would send each origin node 6,000 requests a second. After eight in a row, a node is told that the watermark is rising, which vouches for nothing, and gets the number once it has rested for 5 s. Peers hear of every switch.

**Measured.** [A script](experiments/witnesses/reboots) cuts a mirror's power every few seconds, under three publishes a second and a reader that polls `/latest`. Half of the boots are on an old copy of the disk, and the leader, a peer or the whole origin is often down.

| | Plain reboots that gave `/latest` | Restores | `/latest` fell |
|---|---|---|---|
| 0.7.0, with two peers | 0 of 5 | 10 | Never |
| Witnesses, with two peers | 6 of 6 | 10 | Never |
| Witnesses, with only the origin | 9 of 9 | 6 | Never |

`slipway-lab fleet --seed 7 --seed-unshaped --mirrors 40 --sessions 2000 --change small --interval 6s --count 8` ran twice each way, alternately, on four cores of a busy machine.
The median lag was 0.238 and 0.226 s without witnesses, and 0.249 and 0.224 s with them. The origin sent 4.5 copies of a 250 kB change without, and 4.6 to 4.7 with. It wasn't measured with 600 mirrors.

The origin still answers `/v1/pledge`, with none, or a mirror on 0.7.0 that held a pledge at the upgrade would never be rid of it.

## A witness that missed the switches

Witnesses first let `/latest` go back if every one that answered had missed the mirror's later switches. 0.7.0 withheld there. The hole was wider than we had written down:

- A witness that was cut off *before* the backup gave a number below the disk's, and that passed. So one forgotten firewall rule made it vouch for every later backup.
- One that was cut off *after* the backup showed the restore, but was then believed about how far the mirror had got.
- One blocked path, from the mirror to the origin, was enough to keep all the origin's nodes in the dark.

| Option | Outcome |
|---|---|
| Wait for every witness after a reboot | One dead node or peer brings back the 503. |
| Quorums that intersect | A reboot must get by on the origin alone, and in an outage on the peers alone. So each switch would need most of both, and `/latest` would freeze when two of four volunteers leave, or during an outage. |
| Let a witness's word lapse, and hold `/latest` that long for one that is silent | A mirror that was off for longer gets the 503, and any dead witness freezes `/latest`. |
| Keep watermarks on the witnesses' disks | It helps only after a witness restarts, and costs each a sync for every mirror and switch. |
| **Believe only the disk's own last report** | Chosen. The watermark must be the disk's version, or the next, since a report leaves before its commit. Any other number brings back 0.7.0's rule: the origin's head. A plain reboot never sees another. |
| **Send reports back the way that versions come** | Chosen too. A mirror that switches is in touch with a relay. That relay passes the report on to a witness that refuses it or is silent for 1 s. It costs nothing while witnesses answer. |

Only the last two were built. Each has a test in `mirror/witnesses_test.go` that fails without it.

**What remains, and why.** `/latest` goes back if all of these hold:

1. A witness heard of the backup's version or the next, and of none after, from the mirror or its relays. So a partition began just then and lasted until the mirror stopped, or the mirror died within a second of its switch.
2. That witness stayed up, and answers after the restore.
3. Every server that heard more is by then down, cut off or restarted, and the leader's record of check-ins has nothing higher.

To the mirror and to that witness, this is bit for bit a power cut at the time of the backup, with the other witnesses down. Any rule gives both the same answer.
To withhold there is the 503 after an ordinary reboot. To prevent the first condition, `/latest` must stop moving whenever any witness is silent, as a dead one is.
Either is a common cost for a hole that needs a restore and two faults on opposite sides, so it stays, in `docs/limits.md`. Slipway's own clients and pinned URLs are not affected.

## Quorums that intersect

The hole above stayed in 0.8.0, where 0.7.0 had withheld. A model then showed an easier one: [a former source](bugs/rollback-after-a-change-of-source-goes-back.md) vouches for good. A wrong answer outranks a wait, so we looked again at what a strict rule must cost.

The argument above stands. If the origin alone is enough to be told, the peers alone can't be enough to vouch, and the other way round. Something must wait; the question is where that is rarest.

| Option | Outcome |
|---|---|
| Each switch needs most nodes and most peers | Either can then vouch alone. But in a fleet of two, one dead mirror freezes the other's `/latest`, and so does an outage while a slow mirror finishes a version. |
| A witness's word lapses | The freeze is as long as the longest stop that a mirror may have. No value suits both. |
| One majority of all seven | The same freezes in small fleets. |
| No peers at all | Strict and simple, but every reboot in an outage gives 503, as in 0.7.0. |
| Strict unless no node answers, and then as in 0.8.0 | It keeps every reboot. The hole stays for a restore during an outage. We nearly chose it. |
| **Either half is enough to be told, and both majorities must vouch. In an outage, a pledge to the peers** | Chosen. No single failure freezes `/latest`. |

Only the last was built. A pledge has a name of its own, on the disk, so only a disk from that outage can use it, and its retraction leaves the ordinary watermark alone.
A backup names the witnesses of its day, so any change of them gives the disk a new name, and the old one gets a watermark that nothing can pass.

**Costs.**

- After a switch, readers of `/latest` and unpinned URLs wait for one round trip to the nearer half, less the commit's own time. `/head`, numbered URLs and relaying don't wait.
- A mirror that boots in an outage gives 503 until the origin is back, unless it saw the outage before it stopped. That takes a clean stop, or up to 30 s.
- A mirror that reboots while it is behind gives 503 until it has caught up if two of its four peers, or one of its sources, are down or have restarted meanwhile. 0.8.0 needed only one witness.

**No rule keeps all three** of these: `/latest` never goes back; it follows within seconds when all of a mirror's peers are frozen; and peers vouch for any reboot in an outage. Take two histories, which begin with the mirror and its peers at version 1:

1. The mirror loses power. The origin goes down. The mirror boots.
2. Its disk is copied. Its peers are paused, and the origin publishes version 2, which the mirror must give. The origin goes down, the copy is restored, and the peers resume.

The disk is the same in both, and so is all that the peers have heard. So the answer is the same, and only 503 is right in the second. To need most peers for each switch gives up the second promise, for as long as they are away. That is the commoner fault: relays are volunteers', and a region can lose them all.
So the third gives way, but only where the two can't be told apart. A mirror that has seen the outage has left a pledge with its peers, which the second history lacks.

[A later change](witnesses-in-a-burst.md) hides that round trip behind a push, and tells fewer witnesses in a burst.

**What remains.** A mirror can't wait for ever for witnesses that it has left. One that stays up, and is out of the mirror's reach from the backup to the restore, still vouches if the restored settings name it. So do the peers of a pledge, for a backup from that outage in a later one: our first version waited an hour for those, but a disaster often takes peers too. Each is told as soon as it can be, for 30 days.
A single run with `--once`, and a mirror's very first version, don't wait for witnesses either.

## The origin behind every source

A site's sources were its only witnesses, and two holes came of that: [a balancer](bugs/witness-behind-a-balancer-vouches-for-a-restored-disk.md) and [a source that it has left](bugs/unreached-former-witness-vouches-for-a-restored-disk.md). Neither the disk nor the old witness can know, so it takes a third party that both histories share. Only the origin is one.

| Option | Outcome |
|---|---|
| Answers name their server, and a change is retracted | The drained server can't be reached. |
| The site tells the origin's nodes itself | Most sites have `--source` because they can't reach them. |
| The origin's nodes, through the sources, as the site's only jury | Strict. But `/latest` would wait for the origin at each switch, and freeze behind an air gap. |
| A source passes every report on in the background | No change to the site, but in a burst each would cost every node a request for every version. |
| **The site has a report carried at a node's pace, and the nodes can only object** | Chosen. `/latest` waits for nothing more, and an outage costs no 503. |

Only the last was built. The nodes may have missed reports, so their memory never vouches. The same question brings back a confirmed head, which [replaced a guess by dates](bugs/restored-mirror-takes-a-bursts-stamp-for-news.md).
Two sites from one image may now meet at the origin, under one name. The slower takes a new one, as it does at a shared source.

**Cost.** A site costs the origin what any mirror does, for each of its sources: a request to each node every 30 s and after a switch. For 30 days it repeats a retraction that a former source hasn't had. If the origin is silent, a site's first `/latest` after a reboot comes up to 2.5 s later.

## What could be given back

0.9.0 serves `/latest` after fewer kinds of reboot than 0.8.0 did. We went through each.

| 503 after a reboot, where 0.8.0 served | Outcome |
|---|---|
| The power fails before the mirror has seen an outage | It saw one only at its next reminder, in up to 37 s. A failed check-in now prompts one, so it takes about 10 s for a mirror with a key. The rest is [the history that can't be told apart](#quorums-that-intersect). |
| It is behind, and two of its four peers are dead | They were kept for an hour. They are now replaced after a minute, if the origin can be told of the change. Peers that die or restart while it is off still count: they may be the two that heard more. |
| It is behind, and one of its sources is down | No change, for the same reason. If it is current, the origin's word now comes through any source. |
| The power fails in the last 0.15 s of a push | No change. The witnesses then remember the next version, as they do when a backup of this one is restored. Only telling them later avoids it, and that costs every quiet publish [0.1 s](witnesses-in-a-burst.md). The mirror lacks at most one bundle then. |
