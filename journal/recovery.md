# Recovery: what it keeps, and how the old cluster is stopped

This is the design up to 0.5.0. [The next page](recovery-plan.md) replaces what it says of thieves, forks, revocations and ids.

0.3.0 recovered from one disk, which the operator chose by `newest_known`. Following its manual lost data in three ways:

- With only the leader's disk gone, both survivors showed the same number, though one had an acknowledged publish in its log.
- Mirrors were asked only how much had been lost, while they held it whole.
- Two nodes that came back elected a leader, and acknowledged publishes that the recovered origin never got.

## Choosing the log

| Option | Why not, or why |
|---|---|
| Give `recover` every survivor's folder | They are on different machines, and 400 GB each. |
| Show the log's end in `/status`, and let the operator choose | Done, for those who stop every node as the old manual said. But it leaves a choice that a tired person can get wrong. |
| **Copy the running survivors' logs over the TLS port** | A log is a few MB. `recover` picks as an election would, and fetches the objects like any follower. It no longer matters where it is run. |

0.4.0 only named the members that it didn't hear, after its last step, and dropped mirrors' errors. That lost versions which a frozen node or a busy mirror had. Now one
survey asks every server that anything names, and nothing changes until each has answered or been given up with `--without`. Some of 600 mirrors are always down, so
those that never answer are given up with one word. One that answered in part is known to be alive, and must be named.

## Which numbers stay

A log's last entries may never have been committed, and the lost nodes may have given their numbers to other content. 0.3.0 dropped every number that its
store had not seen, so an acknowledged version could answer 410 at once. Keeping them all would, rarely, give one number two contents. So a number stays on evidence:

| Evidence | Why it is enough |
|---|---|
| The log's commit index | |
| Any server shows that root, or its child, signed | Only a committed root is signed. |
| The log is the best of a majority's | Raft would elect that node. This assumes that those disks are current, as `member vouch` does, so a folder that is known to be a copy doesn't count. |

Without any, the version's changes are still in the new head, and only its number goes.

A version that is known to exist but that no server has whole makes `recover` fail. Going on would be quicker, but a mirror that was down for a minute would then
cost an acknowledged publish for good. `--up-to N` is the operator's word that it may go. The same flag is needed after the theft of an online key, since
taking signed versions from mirrors would otherwise adopt the thief's.

Two histories from a backup that was started without `recover` are not merged. The higher number wins, and the fork is reported.

## Roots that the recovery never saw

The retired key's range ends at the last number seen, so an honest mirror that was out of reach holds a root that no longer verifies. Leaving the range open would have kept
that root readable, but also any that a thief or a left-behind node signs later, and `log` in 0.3.0 would walk a billion numbers. So the range is still closed, and such a root
has an error of its own, which counts as unavailable and not as corrupt.

For the same reason a root from before the last recovery no longer halts the origin. That check is in the leader, before it proposes. Putting it where the entry is applied was
the first idea, and wrong: replaying a log from 0.3.0 would then land publishes that had been refused.

## Stopping the nodes that were left behind

The recovery's key list is signed by the root key, so it proves the recovery whoever carries it. No new document was needed, and mirrors of any release already serve it.

| Carrier | When |
|---|---|
| `recover` itself | At its end, to every survivor that answers |
| A node asks absent members and three mirrors | Each second while a member is absent; otherwise every ten |
| A node that knows tells its peers | Each second |
| A publisher or the admin | With each change |

**Wrong guess:** that the nodes' own asking would nearly do. With the old majority cut off from everyone but the publishers, the fault runner lost about one publish in four from
machines with no state: whichever leader answered `begin` first got it. Having every publisher ask around every time would slow all publishes. But a recovery takes a member away
from the old cluster, so only a leader that misses a member asks its callers to look.

**What it costs.** While a member is absent and one of the servers asked is silent, as opposed to refusing, a small publish takes up to 2 s longer (half a second in 0.4.0). A server that needs
more than that to answer is not heard in time.

[What no fence can do](bugs/022-left-behind-nodes.md) has an entry of its own.

## Revocations and takedowns

A `revoke` that came after the disk's time is in no signed document, and 0.4.0 asked the operator to remember it.

| Option | Why not, or why |
|---|---|
| A signed list of revoked keys, which mirrors hold | Released mirrors would not carry it. With no mirror, or none that heard in time, the key would still come back in silence. |
| Keep the grants if the log is a majority's | Every one of those disks may be a backup. |
| Revoke every key | Safe, but each publisher and 600 mirrors would need a new file. |
| Keep the mirrors that the newest signed list names | The list has names, and a leaked key is replaced under the same name. |
| **Suspend every key until `grant resume`** | Safe with no evidence at all. So that resuming needs no memory, `revoke` notes each key beside `admin.key`. |

A suspended key is taken out of the state's grants, and resumed by an ordinary grant of the same key. So a member on 0.4.0 decides every publish alike.

Takedowns are signed, and mirrors hold them, so `recover` merges all that it finds, along with the admin's own copy. An order that only a stolen key may stand for is the
operator's to decide: keeping a false one erases a file, and dropping a true one serves it.

## Rehearsals

| Option | Why not, or why |
|---|---|
| Have the manual list the state folder among the copies | One slip would still stop the real origin for good. |
| Have nodes ignore a recovery while all their members are in touch | A backup may be recovered while the whole old cluster is cut off, and that cluster must stop. |
| Rehearse under a throwaway root key | Every list and root would need signing again, so little of the real path would run. |
| **`recover --dry-run`, which stops short of signing** | No key list exists, so none can leak. The later steps can't be rehearsed on the real data. |

## Members that the disk never knew

| Option | Why not, or why |
|---|---|
| Void every credential issued before the recovery | It would rest on clocks, which nothing else about credentials does. |
| **Name the members' ids in `repo.toml`** | Released publishers honour the voiding, but the files that 0.4.0 wrote lack the ids. |
| **Read the ids from the configs at hand** | Released publishers honour it, but the configs may be elsewhere. |
| **Put the recovery's key list in `repo.toml`** | It needs no id. It is taken from the running origin, so an abandoned recovery leaves none. |

## Ids that a recovery loses

If an `--id` is stored only on origin nodes, take two histories that end in a recovery from mirrors: in one a version was made with id A, in the other with id B. Every surviving byte is the same in both.
Now a job sends id A. It must publish nothing in the first, and land in the second. So no rule is right in both. The ids must reach the mirrors, and where they haven't, the choice is which way to err, and how seldom.

| Option | Why not, or why |
|---|---|
| A field for the id in the root | Released readers refuse it. |
| The id's digest at the end of the root's message | Released readers would show it in every message. It misses the versions that mirrors skipped or let expire, and those that 0.4.0 made, so the rule below would have to stay beside it. |
| A signed list of ids, which mirrors hold | Released mirrors would not carry it, and 600 would fetch it after each publish. |
| **The last eight ids in a second signature line of each root** | The text, and so the root's identity, stays as it is. Released readers drop the line, as the format tells them to. It travels with the root, so a mirror that has a version has its id, and those of the few that it skipped. |
| Refuse every unknown id until it names the recovery | Nothing would land twice. But every job with an id would fail, for good, until its script was changed, and an old job that is run with the changed script gets through. |
| Let a `--base` from after the recovery through | The manual's loop pins a fresh base on each run, so an old job has one too. |
| Let the digests age, or match a deletion only on the same bytes | A used id lands again. |
| **Where no such line reaches, refuse an unknown id only where it repeats a change that its publisher may have made, unless the request names the recovery** | It stops the rerun that undoes a revert, and few new jobs meet it. A rerun that makes other bytes gets through. |

An id that is older than 20,000 decisions and made no version is another matter: [it is refused](bugs/099-read-only-disk-and-old-id.md), as the manual says, and publishes nothing twice.
To answer it, the permanent record would need an entry for each publish that changed nothing.
