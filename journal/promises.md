# What is promised, and what the record shows

Listed from the design and the manual by someone who wrote none of the code. "Faults" is `slipway-lab faults`, whose judge holds what clients sent and got
against each promise. "Drills" is its `--drill all`, and "upgrades" its `--upgrade-from`. [Testing](../docs/testing.md) has each rule, and the tests for smaller promises.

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
| Readers go last, and no host fills a server | **Not in the record:** `internal/serve`, `internal/origin` |

A planted bug shows that each new check bites: `trust-the-patch`, `ignore-takedowns` and `forget-the-visit` each failed their first run.

## What it found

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
