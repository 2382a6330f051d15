# The audit

A second reading of the finished code, by someone who wrote none of it, for wrong answers and lost data.

## Fault tests that were changed after they failed

Each change was undone, and the test run again.

| Change | Verdict | Now |
|---|---|---|
| The simulated operator finishes replacing a member | Right: a listed node that was never admitted can't pass a read. But the 40 s wait for the operator came before the demand for a commit, which stretched its limit from 20 s to 60 s. | A commit is demanded within 20 s of all members running. |
| "A proven majority is up" also needs the newest membership | Right, since a commit needs that majority. It also excused any history in which a running node believed in an older one, which wasn't needed: 3,000 histories passed without. | Only the newest counts, so more histories must commit. |
| Stock-Raft runs skip the mark check | As strict. Those runs must fail, and by losing an entry; a complaint about a mark ended them before they could. | Unchanged. |
| The "lost objects" fault spares uncommitted entries | **Weaker.** With the whole fault, 2 of 3,000 histories stall (seed 179 of three nodes, 1206 of five). None is unsafe. | The whole fault is back; see below. |
| The full-disk restart test collects before the kill | **Weaker, and it hid a bug.** A store killed while full took all that it replayed as shielded by the open lease, so expiry freed none of it. | The store is fixed, and the test kills at once. |
| That test puts a larger object after the restart | As strict: it only makes the store say that it is full, and the refused tree must still fit afterwards. | Unchanged. |
| The crash history has 6 versions, not 8 | Narrower: 2,217 power cuts against 3,033, to save 2 s. Eight pass. | Eight. |

**The stall that remains.** It needs three things at once: a node keeps its log and loses its store, that store had the only copy of an
entry not yet committed, and so many machines have restarted that every member is needed. That node has the longest log, so it leads,
and nobody can fetch from it. It could drop the entry by itself, but a node that discards log entries on its own judgement is a new way
to lose an acknowledged one. So the cluster waits and says why, and the operator empties that node's folder. The simulator now does
the same, in just that state, and holds the cluster to the usual limit. Seeds 1 to 5,000 of each size pass, with 250,000 faults.
The stall was [ended later](restart-proofs.md#an-entry-whose-only-copy-is-lost).

## Tests that were changed later

A second pass, over the changes since the first.

| Change | Verdict | Now |
|---|---|---|
| The simulator wipes a stuck leader | As strict on safety, and it excuses only the stall above: in seeds 1 to 1,500 of each size it fired twice. It didn't check that the node leads. | It does. The stall stays: only the origin can tell that objects are lost, and having it cut the log is no small or safe change. |
| The lab's `slow` trees went from 40 kB a file to 10 | **Weaker, and it hid a miss.** See below. | 40 kB again, but for `first-copy`. `disk` fails on some seeds, and the manual says so. |
| A first copy's floor is that of the version served, and its bytes are counted on the link | Stricter wherever the tree shrinks, and the link counts headers and waste. With the old tree (seed 2) 715 MB became 431, and the copy took 0.90 of the first floor but 1.50 of the second. No mirror can know which files will go. | Unchanged. `shrinking` runs the old tree against the old floor, and prints both. |
| `failover` opened its session after both mirrors were up | **Weaker**: the session no longer began with its second mirror down, nor with `Pin`. The old order passed all 11 runs, on 6 seeds. | The old order. |
| It bounds the origin's bytes by what has since been replaced, not by a fifth of all | Right, and tighter where little was replaced. Seed 4 replaces 12 MB of 38, which only the origin has. | Unchanged. |
| The simulated first copy at 0.5 Mbit/s may take 1.16 times its floor, not 1.15 | Looser, but 1.15 was out of reach: jumping every 12, 6, 3 or 1 h gives 1.150 to 1.154. | 1.155, and the manual says that this rate is past 1.1. |
| The mirror's disk-limit test has 15 MiB, not 10 | As strict. The limit now includes a reserve of 5 MiB, so objects get the same 10. | Unchanged. |
| A liar's cost is what the leaf read, not what the proxy wrote | As strict: the count includes bytes that fail to verify, and the limit is the same. | Unchanged. |
| A version under repair must give 503, not 409 | As exact; the product's answer changed. | Unchanged. |
| The timed test of a full disk and two cut links runs by itself | The same faults and the same 5 s, with less competition for CPU. | Unchanged. |
| The judge takes "changed and changed back" over a base as a conflict | As strict: it now requires the conflict. | Unchanged. |
| The judge lets the retry of a killed publish be a no-op at an earlier head | Right. That head must have stood since the first try began, and a case beside it must fail. | Unchanged. |
| The runner polls every 90 ms, not 60, and limits its mirrors' rates | A third fewer looks, to save CPU. Every planted bug is still caught. | Unchanged. |
| Two planted bugs were made plainer | A weaker claim for the runner, not for the product. | The manual says so. |

The runner's other changes (timing across retries, disks kept full, more clock jumps) all made it harsher.

**The disk's peak.** Sampled each second instead of every four, the old tree gives these worst ratios to the distinct bytes, for a limit of 1.3:

| Seed | Origin | Seconds over, of 90 | Mirror | Seconds over |
|---|---|---|---|---|
| 1 | 1.45 | 4 | 1.35 | 1 |
| 2 | 1.36 | 4 | 1.08 | 0 |
| 3 | 1.22 | 0 | 1.15 | 0 |
| 1, with the origin's housekeeping each second | 1.40 | 2 | 1.35 | 1 |

Expiry marks first and frees later, so a large enough archive passes any ratio for a moment. Faster housekeeping only shortens that moment,
and costs an idle origin a sync each second, so it was not kept.

**Two suspicions.** A mirror's small update was seen to move 7 to 13 MB. That was its joining link probe, averaged over the updates; without it, 236 kB
move for a payload of 203. And the proof does refill a store: with that step taken out, both cases of its test fail. But it took *any* failure
to replace damaged objects as "no peer has them", so a node that had lost its packs and had a full disk was proven at once. That is fixed, with
a test. A peer that couldn't be reached still counted as one that lacks them; see the third pass.

## A third pass

The same changes again, this time by looking for a wrong history or a planted bug that the old test caught and the new one doesn't.

| Change | Verdict | Now |
|---|---|---|
| "Changed and changed back" over a base is a conflict | As strict: one answer is still the only right one. But no case failed if the conflict was ignored. | One does. |
| A killed publish may be a no-op at an earlier head | Needed, but **weaker than it had to be**. The retry could print any number from that head to the current one, so a stale answer passed. | It must print one of those two. A stale one has its case, which the old model passed. |
| A liar's cost is what the leaf read | As strict. A leaf changed to read on after a bad object wastes 2.1 MB, against a limit of 1.0, and fails. What the liar writes into socket buffers is no longer bounded, and costs the leaf nothing. | Unchanged. |

**Silence is not "I lack it".** A rebooted node that had lost its packs was proven after 6 s if its leader couldn't read them and the
other peer was out of reach. Waiting for every peer would let one dead node and one bad bit of garbage block a proof for good. So a
majority of the other voters must answer that they lack each object. Any such majority includes a holder of whatever was acknowledged,
and in a cluster of three or five, the entry that names the node's boot needed as many.

## What was wrong

| Bug | Fix |
|---|---|
| A node that had lost packs, with or without its index, was proven before it had them again. | The proof fetches them. A sole member, or a damaged object that no peer has, holds nothing up: waiting would turn one bad bit into an outage. |
| A leader with a full or failing disk kept the lead and refused every publish. | It gives way if the others are a majority with room. |
| Work on a hung disk counted as progress, so `--timeout` never fired. | While the store is in use, a small write probes it each second. After 2 s without an answer nothing counts as progress, and after 10 s the leader gives way. |
| An origin that had lost a rotation couldn't verify the later root that a publisher showed it, so ignored it and used that number again. | It refuses that publisher. It doesn't halt, since anyone can make a root that fails to verify. |
| After one jump of the leader's clock, stamps stay ahead, and clients took any stale mirror as fresh until that date. | A time over 10 minutes ahead proves nothing. |
| Overlapping prefixes in a grant were counted twice, which let a publisher delete everything without the flag. | Only the outermost count. |
| A publisher couldn't revert the publish that made the folders above its prefix. | The revert leaves those folders. |
| A panic in the express lane ended the process. | It costs one connection. |
| `Range: bytes=-0`, or any suffix of an empty file, got a 206 whose range ended before it began. That is `net/http`'s doing. | 416, and the whole empty file. |

**Giving way needs a reason to think that another node would do better.** Resigning on every failed write would let one upload that
fits nowhere depose each leader in turn. Worse, a new leader starts its count of time afresh, so with every disk full nothing would
ever expire. So the leader asks its peers for their free space, compares it with what the failed upload had sent, and a node that has
just failed claims to have none for two ticks.

## Outside assumptions

- **Raft** (etcd's, 3.7.0, with asynchronous storage). Writes are in order and synced before their responses, each response is bound
  to the boot that asked, and hard state shares a record with its entries. Reads are asked again under the same context, which is safe
  because this version confirms them by position, not by context. No mismatch.
- **Syncs**, from `strace` of `init`, a node's first start, a publish of a tree and of a tar, and a read. Every replaced file is
  written, synced, renamed and its folder synced, and every new folder's parent is synced. A publish goes: saved request; packs and
  their folder; the pin; the entry; the commit index; the version; the reply; the floor; the printed number. The mark is written
  before and after each write of the log. No mismatch.
- **Power cuts.** The store's tests cut before every write of commit, expiry and compaction, and the log's read every torn prefix.
  Nothing tested the order between the two, so now a three-node origin is cut at every write of its stores through publishes and
  expiries. It fails if a store skips the sync of its packs. The log is on a real disk there, and keeps all that was written: the
  worst case for that order, but no test of the log's own syncs, which rest on the simulator, a failed-sync test and the trace.
- **HTTP.** Apart from the empty ranges, there is one departure, and it stays. RFC 9110 §8.8.2.1 says to cut a `Last-Modified` that is
  ahead of the clock down to `Date`. The rule keeps a future time from masking a later change, which can't happen here, since a later
  change has a higher stamp. Obeying it would give two versions in one second the same time, and then apt, pacman, wget and rclone
  keep the older file and exit 0. Raising `Date` instead meets the letter by misstating the time, and was [done later](http-rules.md).

## Known, and left

A run that finds an interrupted publish with the very same changes takes itself for the retry, however much later it comes. That is
what makes a retry apply once, so it stays, but it now always says so.

## After the work on speed

Another reader went through the changes to the store, the origin's intake, the patches, the reader's cache and the session, for the order
of syncs, missing hash checks and races. None turned up. What did is in [the fault runner's page](fault-runner.md#relays-had-never-been-broken).

| Change to a test | Verdict | Now |
|---|---|---|
| A retried no-op must print one of two numbers (`idleAt`) | Stricter than before. For a first try it comes to the original rule. | Unchanged. |
| A watcher "at an unknown version" asked at 0, not 3 | **Weaker**: 0 is turned away before the parcels are looked at. | It has its own test, at 3. |
| The store's model no longer has a lease keep trees that were merely let go | Follows the new rule, and demands more freeing. What a lease has used must still be kept. | Unchanged. |
| `TestMaintain` allows no time for a collection, with a lease open | Stricter. | Unchanged. |
| A resumed mirror hears of version 3 before it may fetch | As strict: it must now finish its target while knowing of a newer one. | Unchanged. |
| The simulated tree of `fetch` is told its exact size | **Kinder than the product**, which passes only the tree's growth. A large change that replaces bytes starts as a small one. Untold, the case of staggered starts takes 4.27 copies from the origin, past its limit of 4.05. | Unchanged, so that case is an open miss. |
| The test of changing targets has a fan-out of 1, not 2 | It passes with either. | Unchanged. |
| The fleet's harness settles in 30 s, and its mirrors start with a version | Less time. The cold start has a new test of its own. | Unchanged. |
| That new test allows 50 moves of 300, where its draft allowed 30 | Fitted to the result. No manual states a figure. | Unchanged. |
| "One bad probe does not demote a link" is gone | **Weaker, as the product is**: one reading is now believed, unless its uplink is far below its downlink. It costs only time. | Unchanged. |
| A fast, near link opens fewer lanes | Follows the product; as exact. | Unchanged. |
| A chunked request left the express lane's comparison; `zstd` is asked for at an equal `q` | Both follow changed rules, which `rules_test.go` holds. | Unchanged. |
| An unreadable source fails after 20,000 changes, not 5,000; a credential is tried beside a removed node | Both stricter. | Unchanged. |

`slipway-lab slow outlast` fails on some seeds, and the check is right: each jump drops what was in flight, and the link does carry it.
A retention of 12 s makes it jump every 3 s, where 48 h makes it every 12 h, so no real mirror would notice.

### By hand

| Tried, on loopback | Result |
|---|---|
| Eight mirrors, half of them 0.1.0, and a `record` with each release's commands, while three origin nodes and two mirrors were upgraded in turn | 932 versions and 138,659 checked reads, with no violation. The longest gap in publishing was 1.1 s. |
| A pipe of 120 MB whose leader was frozen, killed or stopped at 100 MiB; then a relay frozen or killed 3 s into the transfer | Each landed in 2 to 4 s. The other six mirrors were whole in 7 to 9 s, and all ten servers gave the right bytes. |
| 72 files with sizes around the cutter's limits, published by 0.1.0, then by this release as a folder and in seven kinds of tar | No new version. Eight odd headers with content were also read alike. |
| 120 first publishes of 6,000 files, killed at random; 50 left a draft of the record | Each retry made exactly one version, and the next edit exactly its two changes. |

In a burst, `slipway status` shows an upgraded mirror as up to 5 s behind when it isn't, since it checks in less often.

## The last reading

By someone who wrote none of the code, nor the changes below.

| Change to a test | Verdict |
|---|---|
| The runner has five mirrors, a liar and an importer, and sends some changes twice | Harsher. The judge and its limits are untouched. The new episode makes each old one an eighth rarer, and the liar is never itself struck. |
| At the end, each server must let old versions go | A new demand. |
| `mix-versions` is planted in the cache of folders | It follows the product's cache, and breaks the same promise. |
| The watcher at an unknown version | As strict as the original: it fails if parcels are matched by their newer version alone. |
| The power-cut test forwards its third upload | As strict. Both forms fail if packs aren't synced, or if a follower neither syncs its fetch ahead nor pins the tree. Without only the pin, that sync mostly hides the bug: the old form caught it in 6 of 20 runs, the new in 4. |
| The simulated tree of `fetch` lost a parameter | Every caller passed the same value. |

**Relays take a cold fleet's top places.** 300 random cold fleets of up to 104 mirrors ran against the register, with deaths, wipes and new leaders. With or
without the change there was no cycle at any step, and at the end every mirror had a live parent and none was still moving. The deepest tree went from 18 to 11. The price
is more moves, 8,776 against 6,225, of which 1,536 against 824 were to a relay at least 600 MB behind the mirror, which must then wait or use its backups.

**The fault runner** passed seeds 2001 to 2200 at the first try; [Testing](../docs/internals/testing.md) has the counts.

**`slow` failed twice on a fresh seed**, 2001. No limit was changed, and no answer was wrong.

| Scenario | Found |
|---|---|
| `failover` | It failed on seeds 2 and 3 too. A server that fails at the pin is benched for 2 s, behind the origin, and five publishes and a first copy now take less than that. In a copy of the scenario that waits 2 s, the origin sent only what had been replaced, on all three seeds. The client has long had that rule. |
| `first-copy` | 1.112 times the floor, and 1.107 when run again beside 0.1.0, which took 1.135. So it is the seed and not new code. Of the 11%, 8 are bytes on the link, with headers; the rest is 3 s, over a start and four restarts. |

## After the move to simulated time

By someone who wrote none of the changes since 0.2.0. Where a verdict says that a test fails on some bug, that bug was planted and the test run.

| Change to a test | Verdict | Now |
|---|---|---|
| The clusters' timeout went from 1 minute to 3 | Right as a guard on a real clock. **Weaker** on a simulated one, where it is a limit on recovery. | Simulated clusters have 1 minute, and pass. |
| A slow link replaces a slow disk, for a node that lost objects | As strict: both forms fail if the node is proven before it has refilled, or before it fetches at all. | Unchanged. |
| The same, for the lead staying through a long transfer | **Weaker.** Both fail if a busy disk counts as full, but only the old one if a slow disk counts as stalled. (Each bug also had the leader yield without asking its peers.) | The disk's probe has its own test, which fails on that. |
| The hung disk's client doubles its timeout until the publish is sent | As strict: both forms fail if a hung disk counts as progress. | Unchanged. |
| EIO is checked against a stand-in for the kernel | Wider, with five operations, but no EIO crossed the real kernel. | One does, from a failure that needs no timeout. |
| The mount's bound on requests moved there too | Stricter, at 100 against 1,200. Both fail without the warmer. | Unchanged. |
| A staggered cold fleet may have third children, and move as copies end | **Weaker, as the planner is** on those two counts: 23 relays have a third child where none did, and 60 mirrors move where none did. It gains the rule against moves under a relay far behind, and [finishes sooner](cold-fleet.md). | Both counts are bounded, close to those figures. |
| That test lost its 15 s in which no copy advances | **Weaker, and it hid a bug**: 218 of 300 mirrors moved, and 250 more afterwards. | The planner is fixed, with a test. A relay that has stopped now keeps its last speed, so only its children's complaints move them. |
| `slow outlast` was held to a new formula | **Looser on some seeds.** | Both formulas must hold. It fails on some seeds, and the manual says which. |
| The mirror's simulated fleets never probe | Weaker there: only the old form fails if every mirror doubts its link. The gauge's own tests fail on that too. | Unchanged. |
| The fault workload's editors pin at the origin first | As strict. A client with no floor may be given the version before their folder's, and every later "not found" still breaks a promise. The cause was inferred, as that history wasn't kept. | Unchanged. |
| The connection limit is filled with reads, not watches | As strict. Neither form fails if a watch ignores its client's hanging up. | Unchanged. |
| Consensus no longer runs over HTTP/2 | Nodes never speak it, and the other cases now run over what they do speak. | Unchanged. |
| Longer guards in `transfer`, `wire`, `serve` and `e2e` | As strict. Repairs that take turns might now pass the stuck-repair guard, but fail a new test on simulated time. | Unchanged. |
| Under the race detector, simulated tests have one thread | Planted races are still reported, and a read buffer that is given back early still fails. Pools sized by the thread count have one worker there; the store's, the transfer's and the publisher's tests keep theirs. | Unchanged. |
| The judge, the load's checks, the cache's look-alike keys, the express lane's comparison, round trips, lanes | Equivalent, stricter, or following the product as exactly. | Unchanged. |

**What simulation stopped covering.** Statement coverage of 13 packages' tests was compared, before and after. Three paths that matter had been reached only
by chance: a fresh head asked of a node whose store is behind its log, a chunk that is still arriving when it is hashed, and a mirror list that comes late.
Each now has a test. Without the first, a node that answered with a stale head passed all of the origin's tests. The power-cut test makes as many cuts as before, about 60 a node.

Three things have no substitute in those packages. A timer never fires in the middle of a computation; a connection is never reset, and never takes the express lane;
and a limit such as "5 s with a full disk and two cut links" counts waits but no CPU or syncs. The fault runner, `e2e` and the origin's three tests on real timers have those.

**The product** gave no wrong answer and lost nothing, in a reading and in these throwaway tests:

| Tried | Result |
|---|---|
| Every upload loses its lease after 8 ms, with clean-up each few ms, pauses around the pin, and three leaders stopped | 183 versions took 292 tries, and 3,381 more ran without the pauses. Each was whole on all three nodes. A pin counts its tree under the collector's lock, so a lost lease costs only time. |
| The reader's cached way to a folder against the plain one, on 400,000 odd paths in six versions | The same entry or error for each. |
| 26,396 reads of those versions, plain, gzip and zstd, while the cache was resized every 20 ms, with the race detector | All right. |
| 5,612 reads and copies of cached files, with seeks, cancellations and 915 spoilt places in the disk cache, with the race detector | All right. |
| 96 copies with every lane and reader, repeated content and files put off at random; half lost their lease midway | All whole. Those that kept their lease asked for nothing twice. |
| 1,500 random mixes of one good source with others that hang, lie, trickle or break off, before and after the change to races | Every object came once. The mean time was the same, and so was the worst: 175 s for half a second's bytes. Both of the worst two have several sources of 3 to 21 kB/s, which probably pass for a slow link. |

## Since 0.3.0

By someone who wrote none of the changes. [The promises](promises.md) have their own page.

| Change to a test | Verdict | Now |
|---|---|---|
| `TestCrashWithMarkCostsNoAvailability` starts one node, and lets its goroutines run | Stricter: it must be proven with no peer, and no time passes. | Unchanged. |
| `TestOldDiskWaitsForTheMissingNode` accepts a void mark for none | As strict: another test shows that a void mark matches no disk. It must also refuse a vouch. | Unchanged. |
| Both `TestAnOriginThatLost…` reboot the node | As strict. With its mark it now refuses sooner, which has its own test; the reboot keeps them on the harder case. | Unchanged. |
| The simulator's operator no longer wipes a stuck leader | Stricter. | Unchanged. |
| Its `calm` ends a node that is in a planned stop | That could hide a stop which never ends, but the histories at a bare majority allow each 2 s. | Unchanged. |
| `powerCut.head`; `TestAppendReportsAFullDiskAndAFailedSync` | The first now also compares the log with the store. The second meets the same two devices. | Unchanged. |
| `TestDiskLevelsOff` leaves out the catalog's spare | Fair, as its size is fixed too. But it took that size from the product's own word. | It measures both files. |
| The catalog's bound is tried with a slack of 16 kB and smaller values | As strict: it still writes several times the bound. | Unchanged. |
| `testcluster.Cut` also cuts the public port | Stricter. | Unchanged. |
| `slow disk` was untouched, but `/status` waited up to 1 s for a collection | **A way round the test.** No byte was freed sooner, and collections up to a second late, which it once found, would have passed. But the scenario was wrong too: it demanded a collection that takes no time. | The wait is gone, and [the scenario times each excess](full-disks.md#status-during-a-collection). On seed 1 the disk is at 1.40 times its distinct bytes for up to 80 ms. |
| The fleet's fast relays claimed 50 to 120 MB/s, not 25 to 120 | **Weaker, and it hid a bug.** With the old range four tests failed: seeds came and went, and up to five copies were fetched. | The old range is back, and a claim counts for less. No test has followers' reports choose a seed. |
| `TestTheMirrorListFollowsGrantsAndOutlastsTheLeader` has real stand-ins | The same demands, of mirrors that must now pass a check. | Unchanged. |
| Stale mirrors, with half of the fleet silent and under a new leader | Stricter: both at once, at every step, and from 17 s. | Unchanged. |
| A link is measured behind nginx's limit on bodies | The probes are gone, and with them the uplink's rate. The same bounds now hold the download rate, behind the same limit. | Unchanged. |
| A bad source gets no request after the first fetch, where it got one in all | **Weaker**: the first fetch was unbounded. | At most the five that start together. |
| One long request, or one to a second source, became a count of bytes | As strict: each allows at most one object twice. | Unchanged. |
| A mirror whose relays stall may turn to the origin after 1.5 s, not 3 | Follows the product, with the same upper limit. | Unchanged. |
| A relay's first copy no longer has to fetch replaced files early; a large change no longer waits 7 s for a late relay | **Gone with the rules**, which served a tree. A pause of 7 s at the origin is still held to its copies. | Unchanged. |
| Lanes, stopping and retried steps in `transfer` | Gone with the lanes. What a paused or cancelled fetch keeps is tested in `fetch`. | Unchanged. |
| Long transfers, starved mirrors, waste and bad relays, written again for the mesh | The same limits on time and copies, on a transfer of 10 s and not 60. **One case was missing**: links that freeze now and then. | It is back. |

## The last changes for 0.4.0

By someone who wrote none of them. Where a verdict says that no test failed on some bug, that bug was planted and the package's tests run.

| Change to a test | Verdict | Now |
|---|---|---|
| Long simulated transfers were judged by the mean of eight runs, and each run got a quarter more | **Looser, and it hid a bug.** The old tests failed in three cases of nine, and 13 of the 72 runs broke the old limits. Weak relays were becoming seeds in small regions. | The register is fixed, and the old tests are back unchanged. |
| `slow disk` lets the disk be over its limit for 250 ms, where no sample could be | **Looser**: any excess that short passes. It samples 40 times as often, so it can't miss a longer one, as the old form could. | No sample may be over, but a version now counts until it is collected. That count is the server's own word, so this is still looser than the first form, which no collector could always meet. |
| The connection limit's test became the admission tests | **Looser**: none failed if a busy connection was closed for a new one. | One does, and also waits for every place to be given back. |
| The cache's tests became one | **Looser**: none failed if the cache ignored a crowd, and none used it from several goroutines or with look-alike keys. | Those are back. Outlasting a scan, and favouring small values, went with the old design. |
| A large head with no memory free must get no "200", where it had to get 503 | **Looser**: the head was unfinished, so no answer could have come. | It is finished, and must get no answer, as the manual says. |
| The express lane's tests are gone | Gone with the lane, but only they tried a panic in a request. | That test is back. |
| Relaying leaves readers an eighth of the upload limit, not half | Follows the product. **Looser** on the meter, whose total and whose fall to nothing went unchecked. | Both are checked. |
| Downloads past half of the connections no longer have to get 503 | Gone with the rule. The admission tests hold the new one exactly. | Unchanged. |
| Endless relaying may slow readers behind a proxy for 2,100 ticks of 10,000, not 2,050 | Slightly looser, at other rates. It follows a changed rule, and has a new case. | Unchanged. |
| A refilling node's whole link is throttled, not each connection | As strict: the same demands, in the state that the test meant. | Unchanged. |
| Seeds that come and go may fetch 1.25 times their copies, not 1.5; the releases' fixture has a patch and a takedown | Stricter. | Unchanged. |
| CI runs six packages, and some arithmetic, without the race detector | Narrower, as [its page](steady-tests.md#keeping-ci-short) says. No assertion changed. | Unchanged. |
| Renames, and tests that moved with their packages | The same. | Unchanged. |

**Leaves used the origin after their relays were back.** The test of a restarted fleet failed now and then, at 3.5 or 3.6 copies. A mirror's pause between tries of a lost peer grew
to 2 s, and it turns to the origin after 1.5. In 7 runs of 33 a leaf was 0.6 s late, and the origin mostly sent more than three copies. While a mirror lacks a version the pause is now about
0.2 s at most: in 119 runs none was late, and none took over 3.0 copies. The test also bounds that time. The cost is five tries a second of a dead peer, until it is replaced.

**A node on 0.3.0 that was down during a takedown** comes back, stops at the order, and goes on serving the file. The manual now says so.

The fault runner, the drills and the upgrades also passed on `5804b7f`, from seed 52001. [Testing](../docs/internals/testing.md) has the counts of the run after the last fixes.

## The changes for 0.6.0

By a model that wrote none of them. It read each existing test that lost or changed a line since `cd9b408`, up to `0396ce0b`.

| Change to a test | Verdict | Now |
|---|---|---|
| A mirror may know no tags after a rotation or a recovery | **Looser than its reason.** It lasted to the run's end, covered origin nodes, and began at any origin node's lost disk, which random runs have all the time. | Only mirrors, only once a key has retired, and only within 10 s of a fault. Three new forgeries passed the old rule. |
| The judge's other rules for tags | Stricter. | Unchanged. |
| Two takedown tests wait 40 s before the order | **Looser**: neither gave an order while uploads lingered. The wait itself is [documented](../docs/takedowns.md). | One waits after the order. The other still wants prompt compliance. |
| One publisher goes on until a run ends | As strict, and more of the run has a publish that can stall. | Unchanged. |
| A read of a stage may exit 3 | Stricter: each refusal needs a landing that overlaps it. | Unchanged. |
| The stage model claims a deletion of what is absent, and mends a full disk after 10 s across a restart | As exact. It follows the product, and the disk was meant to be mended then. | Unchanged. |
| The store's fault model lets a chunk list take its chunks along | Wider by one file's chunks, and only for those that are also out of sight. | Unchanged. |
| A sync's order is judged by the times of its requests | Stricter: every step, where it was the first request. | Unchanged. |
| Bug 046's tests | Stricter: a known failure became a required refusal. | Unchanged. |
| The wrong-bytes fixture and `trust-the-patch` mend the CRC | Needed, or the CRC would stop the bug first. The runner caught it in seed 1, by wrong bytes too, and missed it in seed 2. | [The workload now meets it](fault-runner.md#gaps-in-the-runner). |
| A mirror with frozen peers may first ask the origin politely | It must insist within the same time. | Unchanged. |
| The other tests of the scheduler, the planner and the simulated fleet | As strict or stricter. Three relays must now fetch three copies. | Unchanged. |
| Mass deletes use larger trees | The same boundaries, above the new allowance for a handful, which has its own test. | Unchanged. |
| Signed endorsements became a handshake | Gone with the mechanism. The new cases cover a stale, unlisted, silent or removed node. | Unchanged. |

`slow limits` failed its one run. It wants the words "disk limit" as soon as `/status` says that the disk is full, and met the store's own wording, which comes just before the mirror's. Both are true. The scenario is unchanged.
The store's sentence now says "disk limit" too.

### After `64d38432`

By another model that wrote none of them, up to `a7f22539`. It read the changes to the export's tests and to the lab.

| Change to a test | Verdict | Now |
|---|---|---|
| `TestRandomHistories` dates files by symlinks, and lets one keep the later time that it had in the tree before | It allows two exact times where it allowed one, as the product does. It failed when targets weren't dated again, and when they were a second late. It takes its times from the product's `symlinks.Times`, so only the fixed cases check that. | Unchanged. |
| The adopted folder's test also waits for a publish | Stricter. | Unchanged. |
| `slow limits` | The scenario is the same. With the store's new wording, it no longer shows that the mirror's own sentence appears. | It wants that sentence again. Wanted at once, as at first, it failed 1 of 3 runs (seed 695265030): the store's sentence comes with the refused write, and the mirror's when the sync has ended. So one of them must be there at once, and the mirror's within a second. |
| The judge gets roots from acknowledgements too | As strict. A lost last version is no longer a gap in the roots, but the final head still shows it, and a reused number is still two roots. | A new forgery shows that. |
| A mirror that a drill restores may drop tags | Only that mirror, and only across the restore. It still must not go back, and it has lost a kill's excuse for failed reads. | Unchanged. |
| A drill may give up versions that only a checkpoint names, and names its mirrors when asked | Only above the version that must be kept, which the judge still demands. | Unchanged. |
| The last audit reads 16 files at once | The same files and limit, so it would pass a server whose single answers are slower. | Unchanged. |
| Watchers read each edited list at once; a failure's history is kept | Stricter. The shell still stops at a failure. | Unchanged. |

A third model read the other tests that lost or changed a line, up to `96835401`. It wrote the two changes marked *, and what is under "Now". A fourth read those, and found them as strict,
but that the count of holders now rests on the planner's own idea of a strong relay, above a floor of 8. It also read `TestABackupsStagesLoseWhatHasSinceLandedOrBeenDropped`, which replaces a test of a warning, and is stricter.
That failed when a recovery kept ended revisions, and when it didn't pass its endings on.

| Change to a test | Verdict | Now |
|---|---|---|
| A region may have 8 to 16 holders | **Looser**: it was exact. Only one region of one test needed it, where 15 relays had proved strong. | Exactly 16, or all that have proved strong, and at least 8. |
| The nearest follower succeeds once among three nodes, not three times among five | **Looser**: with no heir it passed 3 runs of 12. | Three rounds again, on three nodes. |
| Late answers last 5 s, and a publish must be prompt | The publish is new, but it had watched the lead each second for 10 s. | It does both. |
| A publisher's choice of a nearer node became a unit test | More boundaries. `TestTheLeadMovesToFarPublishersButNotToAndFro` failed when the choice wasn't sent. | Unchanged. |
| Slow watchers get a smaller change | The same limits. Without the bound they held 19 MB, and it failed. | Unchanged. |
| The CPU governor's test | Gone with the mechanism. The gate has its own. | Unchanged. |
| Recoveries add `--without silent-mirrors` | They answer a new question about an unused key, and assert the same. | Unchanged. |
| \* So does `TestASlowMirrorHidesNoPublishFromARecovery`, which hung | The same. It now fails if the recovery ends early. | |
| \* `TestSourcesOfOneRepositoryGetOneVersion` gives one source a mirror that stays behind | The old test held a request for a whole publish, while apt's hook waits 3 s. It failed under load, and alike with a pause of 4 s. The new one failed for apt, dnf 4 and pacman without their rule. dnf 5 wasn't run. | |
| Renames, and five tests that moved | The same bodies and constants. | Unchanged. |

### After `460072ff`

By a model that wrote none of them, up to `91e6f3a2`. It wrote the change marked *, and what is under "Now".

| Change to a test | Verdict | Now |
|---|---|---|
| Package managers' sources, and the scripts of 0.5.0, get a long timeout | **Looser**: the two tests that keep the default pass with any, so nothing held it at 3 s. | `TestASourceGivesUpAfterThreeSecondsByDefault`. That an update fits in 3 s is a matter of speed, which no test asserts. |
| The planner's test of relays on 0.3.0 is gone, and no test sets `Mesh` | Gone with the mechanism. But an origin on 0.5.0 still needs that flag, which now looks unused. | `TestAReportLetsAnOriginOn050UseTheRelay`. |
| `slow limits` gives the mirror's sentence a second | The first check is the original's, with the same words at the same moment. The second wants the whole sentence, which the original didn't, and that isn't true until the sync has ended. It passed with the seed that had failed. | Unchanged. |
| Five commands with a short timeout are repeated until the origin answers | The same refusal and exit code. They no longer show that the first try is answered, but only silence is repeated: a wrong answer fails at once. | Unchanged. |
| A renewal's timeout moved to simulated time | Stricter: 2 s and not 6 s, and it checks the list. It no longer goes through the command's flag. | Unchanged. |
| Recovered stages are resumed before they land | They assert the same, and new tests want the refusal. The suspended key's test resumes the stage first, so it is still the key that is refused. | Unchanged. |
| The judge finds its order without a search | As strict. Versions have consecutive numbers, so the check that it dropped follows from their order. It is compared with the full search on 5,000 histories. | Unchanged. |
| `.ci/shard` runs long subtests apart | Nothing is left out. In a stand-in with the origin's 333 names, each of 2,664 nested subtests ran once, and a failure on either side failed the package. | Unchanged. |
| A rationed request for parts gets 429 | The same counts. | Unchanged. |
| \* A mirror with no number gets one copy from a node of three in 5 minutes, not two | Its special case in `Ration.Admit` is gone, so its share is rounded down like the others'. Still exact, and a new row wants the second copy by 7 minutes. | |
| Cached fixtures, a cheaper certificate, early returns, renames | The same seeds, counts and checks. | Unchanged. |

It also tried the real programs.

| What | Result |
|---|---|
| A recovery of stages with ids and taken-down files, on an old disk and an empty one | [A kept revision lost its id](bugs/v6-restored-revision-loses-its-id.md). The files were erased, and suspension outlasted a kill. |
| Editions that share chunks, under takedowns, lifts, tags, stages, expiry, kills, a full disk, a disk limit and a mirror that began on 0.5.0; 9 runs | No live file lost a byte. One run found a marker left on a disk, but other editions' own chunks had that too. The 6 runs that looked for the file's own bytes found none. The mirror from 0.5.0 wasn't searched. A model of the store found [a leak after a restart](bugs/v6-restart-shows-expired-pieces.md). |
| 39,000 requests to an origin and two mirrors, with this build and `460072ff` on the same data | The same statuses, headers and bodies, but for `?no-resume`, which was meant to change. Bodies that show times weren't compared. |
| 12 builders beside steady versions, two frozen uploads, a killed leader and a frozen follower; 1 run | None failed or took over 4.2 s, and all 619 files landed. |
| Three mirrors each of 0.4.0 and 0.5.0 among nine new relays; 1 run | All followed within 1.2 s, and obeyed a takedown. With every relay frozen or dead, they took 10 s and 5 s. |
| apt with absent indexes, by-hash, symlinks, odd names and a frozen server | Each update gave the newest package. |

Another model that wrote none of them read these, up to `b6b64994`.

| Change to a test | Verdict |
|---|---|
| The simulated mirror reports `Overloaded` | As strict: the real one does, and the limit is the same. With the whole mechanism off the test takes 5.4 copies, and with it 5.6. The simulator doesn't call `SetFirstCopy`, so its first copies can keep quiet where real ones don't. |
| The judge finds its order without a search | As strict, for the reason above. |
| Recovered stages are resumed; a stage that was set aside is now renamed | As strict, and stricter: both stages' contents are checked. |
| Release day's builders run under `nice` | **An easier workload**, though a fair one, since real builders have their own hosts. Figures from before and after can't be compared. |
| The CDN's nginx merges simultaneous requests | **Looser**: it no longer sees a client that asks for a chunk twice at once, and that this was the cause is a guess. It still shows that an unchanged package is a hit, and the manual now asks for the setting. |

| What it tried | Result |
|---|---|
| The wait during an election, against its argument | [One gap](bugs/v6-early-silence-outlasts-an-answer.md). |
| A publish that begins while left-behind nodes elect, with the recovered one 300 ms away; 6 runs, in 3 of which that link healed meanwhile | None was acknowledged. The `left-behind` drill passed 6 runs of 6. |
| Eight builders, fixes and takedowns, while all three nodes' file systems lost power; 16 cuts in 2 runs, every second with the leader's disk wiped too | All 564 acknowledged additions landed whole. Five publishes timed out in the run that shared its cores, which was not traced. |
| `faults --stages`, seeds 77200 to 77203, two at once beside other work on four cores | **All four failed**, for stalls alone, of up to 39.5 s. They had 24 to 43 s of hiccups. |
| The same, seeds 77300 to 77305, one at a time | **77303 failed**: an addition waited 8.5 s, across a full leader, a rotation and cut-off followers. It was not traced. |
| A starved, simulated fleet in which half of the top relays die, freeze or withhold; 6 runs | All finished, in 4 to 9 minutes. With the overload rules off they took 4 to 8. Frozen relays cost more copies with the rules: 10.3 against 6.4. |
| One wrong clock after a power cut | [It ended keys](bugs/v6-unchecked-clock-expires-keys.md). |
