# What is promised, and what the record shows

Listed from the design and the manual by a model that wrote none of the code. "Faults" is `slipway-lab faults`, whose judge holds what clients sent and got
against each promise. "Drills" is its `--drill all`, "upgrades" its `--upgrade-from`, and "stages" its `--stages`. "Outside" is [a second recorder](#060). [Testing](../docs/testing.md) has each rule, and the tests for smaller promises.

| Promise | Checked by |
|---|---|
| An acknowledged publish survives any minority, and no later version drops it | Faults, upgrades |
| A session reads one version, across failover | Faults, upgrades |
| A client never goes back, nor does a server that kept its disk | Faults, drills, upgrades |
| A server offers only whole versions | Faults, drills, upgrades |
| A version outlasts its retention, whatever the clocks do, and then fails explicitly | Faults with a rigged clock; retention is 3 s, not 48 h |
| No number is used twice, a retry applies once, and one order explains all answers | Faults, upgrades; numbers in drills too |
| No response completes with wrong bytes | Faults, with damaged packs and a lying relay |
| Publishing resumes within 5 s of a quorum, and a sound server lags by under 10 s | Faults, upgrades |
| A node's proof covers its store | Faults; drill `stores` |
| `member vouch` resumes publishing and loses nothing, and an empty disk can't be vouched into a loss | Drills `vouch`, `vouch-empty` |
| `recover` keeps what a survivor or a mirror has, under its own number, and blames no honest mirror | Drills `survivors`, `backup`, `backup-alone`, `old-disk` |
| Nodes that a recovery left behind stop acknowledging | Drill `left-behind` |
| With the origin down, a new client reads, and a restored mirror offers nothing older | Drill `origin-down` |
| The mesh survives dead, frozen, full and lying relays | Faults, on six mirrors |
| The origin sends a few copies, and a trickling relay costs a moment | **Not in the record:** `internal/fleetsim`, and `slipway-lab fleet` |
| A patch, plain or of gzip, gives the exact bytes, though a relay garbles patches and parts | Faults |
| A publisher's or a client's own patches do too | **Not in the record**, whose links are fast: `internal/publish`, `internal/session` |
| A renamed or copied folder is exact | Faults, upgrades |
| An unpinned URL gives a file of the version that it names, keeps deleted packages, and keeps a connection's version | Faults, on mirrors |
| A takedown is explicit, reaches every server, erases the bytes, bars them, and harms nothing else | Faults |
| A takedown can be lifted; it reaches patches and clients' caches; the permanent record is whole | **Not in the record:** the packages' own tests |
| 0.3.0 upgrades a node at a time, and its mirrors, clients and publishers carry on | Upgrades |
| An acknowledged addition stays in its stage; a stage lands whole and once; nobody gets its bytes before it is spread | Stages, outside |
| A tag means one version for good, and the origin keeps that | Stages, outside |
| A key changes nothing beyond its prefix, after its `--ttl` or, if it is add-only, that is there already | Outside, with true clocks |
| A key's end holds under wrong clocks; registrars and auditors do only their part | **Not in the record** |
| An export's `current` is a whole version and never goes back, after a kill or a power cut too | Faults; outside, for power cuts |
| A cache gives one version, never goes back, and obeys takedowns | Faults, outside |
| Readers go last, and no host fills a server | **Not in the record:** `internal/serve`, `internal/origin` |

A planted bug shows that each new check bites: `trust-the-patch`, `ignore-takedowns` and `forget-the-visit` each failed their first run.

## 0.6.0

The outside recorder shares no code with the lab, and was written for 0.5.0. Its disks can be ext4 or XFS, on which a power cut loses what wasn't synced.
[A patch](experiments/promises/for-0.6.0.patch) adapts it and the check of stored data to 0.6.0's documented changes, and adds far nodes and users of stages, tags, limited keys, an export and a cache.
The tools themselves are not in this repository. Nobody but its author has read the patch.

| Commit | Lab: runs, failed | Acknowledged | Recoveries | Outside: runs, failed | Acknowledged | Recoveries |
|---|---|---|---|---|---|---|
| `f1d08169` | 4, 1 | 397 | 0 | 4, 2 | 932 | 8 |
| `64e98150` | 12, 1 | 1,487 | 7 | 3, 2 | 825 | 0 |
| `592d1d68` | 7, 3 | 798 | 3 | 4, 0 | 849 | 3 |
| `70ec2630` | 5, 2 | 1,035 | 0 | 7, 0 | 2,466 | 8 |
| `e3fbb727` | 18, 2 | 2,800 | 7 | 7, 1 | 2,384 | 10 |
| `8f0a8a6d` | 21, 3 | 3,357 | 7 | 4, 0 | 2,069 | 6 |
| **`c0368f17`**, the last | 19, 3 | 2,412 | 7 | 3, 0 | 827 | 5 |
| All | 86, 15 | 12,286 | 31 | 32, 5 | 10,352 | 40 |

No run showed a lost publish, wrong bytes, a mixed session or a step back. The limits on time were not always kept, and the machine was a poor judge of them:
other tests shared it, its host took up to half of each core, and too many of these runs were started at once. Every failure follows.

| Seeds | What failed | Cause |
|---|---|---|
| Far: 820004 (second run), 830001, 840005, 860041 | Publishes waited 5.8 to 7.6 s, against a limit of 5. In 830001 the machine was quiet. | **The product, [not fixed](bugs/new-far-failover-waits-over-5s.md).** 830001 is a failover; the others were not traced. |
| Far: 810001, 810005, 820004. Near: 850001, 850011 | Waits of up to 25 s, one of 125 s, and mirrors up to 37 s behind. The recorder itself lost a third to a half of its time. | Probably the machine. Run again on later commits with less load, 810001 and 810005 passed, and 820004 is in the row above. |
| 820004, the same run | Leaders gave way seven times in 80 s with no fault on the origin, probably as their polls of 1 s timed out. A `cp` exited 1 for a withdrawn request. | The product. The first is **not fixed**; the second [is](bugs/new-withdrawn-request-exits-1.md). |
| 820002, 820003, 860001, 860011 | The last audit didn't finish in its minute. Every file that it had read was right. | [The audit](fault-runner.md#gaps-in-the-runner), on a starved machine. The first two passed later with less load. |
| Upgrade 850031 | 22,483 violations, nearly all of "saved" | The judge. Roots 39, 41 and 42 expired before the starved recorder fetched them, so its chain ended at 38. With those three taken from their acknowledgements, a separate replay agreed with all 49,944 later reads of files. [Mended](fault-runner.md#gaps-in-the-runner). |
| `--stages`, drill `origin-down`, 840003 | Two mirrors had dropped tags. | The lab. They had been restored from backups, which that drill recorded as kills. [Mended](fault-runner.md#gaps-in-the-runner). |
| Outside 720010 | For 36 s three mirrors took over 2 s to give `/latest`, though they went on updating. | **Likely, not reproduced in six more runs:** the recorder keeps marks on a disk, which was busy, and `floor.raise` wrote the mark again for each reader that waited for its lock. By default marks are in memory. It now writes once. A rerun overwrote the record. |
| Outside 700001, 700002, 710003, 710005 | `Last-Modified` after a recovery; a key granted after one; a mirror's 409 for a tagged version that had expired there; a first checkout's exit 3 | The checker. The product's answers were right, and the patch now expects them. |

Data stored by 0.3.0, 0.4.0 and 0.5.0 opened whole in ten runs: three nodes, one node after a crash, and a recovered origin, from each. Eight were on `64e98150`, and one on the last commit.
Four more failed before the script was adapted: two on the `/latest` of a mirror from 0.3.0, one on the vouch that a one-node origin needs, and one in its own set-up. The changelog gives the first two steps.

## What it found in 0.4.0

Nothing was lost, and no wrong bytes were given.

| Found by | Fault | Now |
|---|---|---|
| 200 downloads under `--upload-limit` | An announcement or a relay's batch waited 1.3 s behind downloads from the same address, as behind a NAT. The tests had given each its own address. | A host has its places in each class's queue. |
| Seeds 43015 to 43017, 43022 | A piped publish took 6.5 s to outlive a frozen leader, where 0.3.0 took 3.1. The new leader asked the frozen one for takedown orders, and waited. The test allowed 15 s. | 3.5 s. The test allows 2 s for that step. |
| Seed 43012 | A read that began just before an erasure got 503, not 451. | 451. |
| Upgrade seed 46015 | Every relay fell 12 s behind a healthy origin. A new leader appointed no seeds for 15 s, and after an upgrade there are none; elections kept starting the wait again. | It doesn't wait if too few mirrors are unheard to be the missing seeds. |
| Seed 43002 | The slow leaf lacked a version for 12.5 s, while its relays were wiped, killed and full in turn. | **Unexplained.** The scheduler has changed since, and it has not come back. |

With no working seed, a mirror still hears of a version only at its next check-in, 5 to 10 s later. In 46015 the starved relays then took 6.5 s, and not 3, to get
what they lacked from the origin. The likely cause is that the pieces which they pass each other count as being fed.

Two failures were the lab's own. Its unpinned reader kept one connection across sessions, and so asked for its first path again, which moves a connection on as the
manual says. And after an upgrade it added a member on 0.3.0, which stopped at the log's new format and said so.
