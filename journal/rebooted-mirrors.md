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
