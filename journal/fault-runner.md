# The fault runner, and what it found

The question was whether the promises hold for someone who sees only what the commands, the Go package and HTTP give back.
[Testing](../docs/internals/testing.md) lists the checks, and [the lab](../docs/internals/lab.md#faults) the workload and the faults.

## Design

**The judge knows every version without asking the product.** Each attempt to publish has its own message, so a signed root says
which attempt it came from, even one that was killed. The content of version N is then that of N-1 plus what the attempt sent, and a
read is checked by a map lookup. The other way, a model in which each unanswered publish may or may not have landed, makes the search
for an order exponential in the kills. Here the model's state is one number, and a 10 s history of 6,000 reads is judged in 0.06 s.

**Faults wait for recovery.** With a new fault every second there is never a calm 5 s in which to see a stall. So after most faults the
runner waits until every publish under way is decided, for up to twice the limit. A healthy system pays only its real recovery time.

**Clocks.** A static Go binary ignores libfaketime, and time namespaces leave the wall clock alone. A build overlay adds a number from
a mapped file to `time.Now`. It costs a rebuild of everything (34 s, 220 CPU-s), so the seeds in `go test` use the plain binary.

**Disks.** Each server has a tmpfs, which is filled by remounting it at its present size. So power cuts aren't covered here.

**Cost.** A 20 s run first took 55 CPU-s. The mirrors' link probes were the top of the profile, and each command started 32 threads.
With rate limits on the mirrors, `GOMAXPROCS=2` and slower polling it takes 32.

## Bugs found

No run showed a lost publish, a wrong or mixed read, a step back or an early expiry. These are the rest.

| Seeds | Seen | Cause | Fix |
|---|---|---|---|
| 5, 21 | After the leader's packs were cut, publishes exited 4 ("no such path") or 7 | Its own store's errors went to the caller | The caller is told to retry |
| 5, 21 | Its repair took seconds | The store looked for lost objects once a second, and each look shows one more level of the tree | It looks again once the last is supplied |
| 9, 31, 46 | One full disk, the leader's, stopped publishing for as long as it was full | The log has reserved room, so the leader never stepped down | It gives way if a majority of the others have room |
| 27, 29 | A publish to a cut-off leader waited 3 s, though another led after 1.7 s | The wait for a quorum outlived the term | It ends with the term |
| 27, 36, 48, 87 | Publishes took 2.2 or 6.5 s each once a former leader was cut off; a full leader didn't give way | After one failed call, a node's client for a peer looked for the leader and kept it. Orders to fetch ahead and questions about room went to the wrong node, often the asker | A peer's client has one address |
| 26, 46 | Beside a follower that couldn't fetch, each publish took 1.2 s | The next follower in the chain waited 200 ms for it at each level of the tree | It is benched after one wait |
| 25, 36 | A revert waited 14 s after the leader was cut off | A follower was still fetching a tree for the old leader. The new one made the same tree, and its fetch queued behind | A fetch ahead ends when another node leads |
| 79 | One flipped bit stopped publishing for 6.9 s | It hit the only copy of an upload. The leader proposed it anyway, and stepped down 6.5 s later | It asks for the upload again |
| 56, 72, 77 | A mirror under repair said 409 for a version that it had served | The wrong error; `/latest` already said 503 | 503 |

The misdirected peer calls hid well, since fetching ahead is only for speed and the wrong node answered "done". The first guess was
that the followers had benched their new leader for its earlier faults, and that was changed too. It was seed 36 failing again, with
every publish taking the same 6.5 s, that pointed to a timeout and not to a slow source.

## 200 seeds, and one more stall

    slipway-lab faults --binary ./slipway-rigged --seed 1 --runs 200 --parallel 12

With those fixes, on 32 busy cores, this took 7.5 minutes: 13,451 faults (3,875 of them clock jumps), 13,209 versions from 20,772
attempts, and 1,545,444 checked reads, besides 24,432 answers of "expired". No stall was excused. 199 runs passed.

**Seed 152 stalled.** Of five nodes, the leader's disk filled, and two others could not open connections to a third, which took over.
Its quorum was then itself, one sound node and the full one. Ten versions landed, but three publishes waited 6.3 to 6.6 s.

Those three all began in the 1.5 s before the leader stopped counting the two as reachable, so it ordered them to fetch ahead. A follower
at work reports progress, and these were at work on two connection attempts of 3 s each. The full node evidently missed the fetch ahead,
and had room again when the entries came. We had blamed the log's 6.5 s limit too, but the lead never moved: that was a second stall,
waiting for a disk that stays full. The history has no trace of the fetches, so both were rebuilt in `succession_test.go`, with links
that lose what is sent. There a pooled connection takes 20 s to fail.

| Two can't reach the leader, and a third's disk is | One publish before (s) | The whole test after, under `-race` (s) |
|---|---|---|
| Full for a second | 23 | 2.0 to 2.3 |
| Full | 32 | 2.7 to 3.2 |
| Failing, with room to spare | 32 | 2.6 to 2.7 |

- `spread` stops waiting for a member that is no longer heard, since it couldn't count for the entry anyway.
- The leader keeps asking itself whether it is in touch with a majority that has room. If not, it asks the others the same, and gives way
  if one says yes. Both sides use one test, so a leader that passes stays, and when nobody passes nobody moves. It is about disks and
  links, not about how long a fetch has run, so a long transfer deposes nobody.

Two simpler rules were rejected without being built. A shorter limit in the log can't tell whether anyone would do better, and would pass
the lead round faster when every disk is full. Giving way when `spread` fails misses a link that is cut between it and the entry.

The price is four small calls a second to each follower, idle or not. The successor is elected, not named, so the lead may pass through
the full node first. A follower with over 4 MiB free counts as having room until an entry's fetch fails on it.

## The same 200 seeds, after the last fixes

Someone who wrote neither the runner nor the stall's fix ran the same command once on `7b49eee`, with the judge
[tightened](audit.md#a-third-pass). It took 7.3 minutes, and all 200 runs passed, with no stall excused.

| | |
|---|---|
| Faults | 13,989: 3,911 clock jumps, 2,074 kills, 1,171 wipes, 801 reboots, 798 cuts, 795 flips, 786 isolations, 763 rollbacks, 669 stops, 638 pauses, 632 full disks, 615 one-way cuts, 208 rotations, 64 joins, 64 retirements |
| Attempts to publish | 22,406: 15,162 acknowledged, 4,297 conflicts, 2,773 killed, and 174 that failed beside a full disk |
| Versions | 15,139 |
| Reads | 1,791,606 checked, and 27,548 told "expired" |
| Longest wait of a publish with a quorum | 3.0 s |
| Longest gap between decided publishes, with or without one | 5.4 s |

Seeds 1001 to 1096 had passed on `35bb014`, a few commits earlier: 6,709 faults, 7,324 versions and 864,481 reads. A seed doesn't fix the
interleaving, and the stall came once in 200 runs, so this says little about its fix. The evidence for that is `succession_test.go`.

## Relays had never been broken

The origin feeds four mirrors and the runner had three, so no mirror had a relay for its parent. Its largest file had 500 kB, so no upload
passed its first batch. It now has five mirrors, a relay that flips bits, and an importer of 3 to 5 MB whose leader is sometimes struck
in mid-upload. No limit changed. A build with `-cover` shows the difference on seeds 1 to 4, counting only processes that ended in good
order, and before the strike in mid-upload was added:

| Statements run in | Before | After | Of |
|---|---|---|---|
| `origin/foresight.go` | 3 | 41 | 47 |
| `fleet/plan.go` | 61 | 93 | 94 |
| `fleet/trouble.go` | 24 | 39 | 53 |
| `serve/compress.go` | 13 | 30 | 64 |

Such a run takes 63 CPU-s, not 43. It still has no transfer of 32 MiB and no long list of changes, and never fills the reader's cache.

No run showed a fault of safety. But mirrors with no fault of their own lacked a version for 10 to 12 s, in 2 of the first 20 runs, and
after the first fix in 1 of 60 and 1 of 70. Each time they had just restarted.

| Seeds | Cause | Fix |
|---|---|---|
| 5, 11 | For 10 s after a start a mirror wouldn't ask the origin, whatever its relays did. 0.1.0 has the same rule. | 4 s |
| 5, in someone else's run | The plan put a wiped relay under its own child, so nobody in that cycle heard of new versions | No such plan, and a check-in names the newest version |
| 53 | At each change of target a relay sent a scrap, which began the 3 s wait for the rest again | The wait adds up across targets |
| 1068 | A wiped leaf's only source was dead. It spared the origin, and then sat out a pause of 2 s | With under three relays it doesn't spare the origin, and while starting it tries again sooner |

For seed 53 I blamed the pardons that a starting mirror grants each second. Three mirrors in a cycle lagged by about 6 s with or without them.

Seeds 1 to 200 then ran once on `345d4dd`, which lacks the last of those fixes, with no violation and no stall excused;
[Testing](../docs/internals/testing.md) has the counts. Seeds 1 to 60 passed on `b635774`, which has it.
Stalls this rare can pass 200 runs, so the evidence for each fix is its own test.

## Where the runner was wrong

- **It missed the full leader** at first. It counted any decided publish as progress, and conflicts and deletions need no room. And
  with a retention of 3 s, expiry made room within the limit (4.3 s in the worst of 40 runs). Now each change is timed across its
  retries, and half of the full disks are kept full.
- **Two false alarms, both in the model.** Over `--base`, a file that was changed and changed back is a conflict, as the manual says;
  the model had compared content. And a killed publish may be decided as no change and then undone by someone else; its retry rightly
  prints the current number. Each has a case in the judge's tests, beside one that must still fail.
- **Three planted bugs got by in four seeds.** An acknowledgement after 300 ms of silence needed a fault within the few milliseconds
  of a commit. A longer election timeout was hidden by the streams' own 3 s. Both plants were made plainer, so the runner's power to
  hit a window of milliseconds is unproven; the simulation in `internal/origin/consensus/replica` is for those. The third, retention on
  the wall clock, had met no forward jump on a running mirror, so clocks now jump three times as often.
- **A false alarm that only a starved machine raised.** Beside eight busy loops on two cores, with every process frozen for up to 3 s at a time,
  both editors' first `checkout` said that the run's folder didn't exist. A client with no floor may be given any version on offer, so a follower that
  has yet to apply the folder's version explains it; that record was not kept. Excusing the answer in the judge would have hidden real ones. Editors
  now begin with `pin --origin`, after which it is always a fault. A later check agreed: [Trust](../docs/internals/trust.md) lets a client with no memory accept any
  genuine version, the judge is unchanged, and it judges the added pin too. The price is that no `checkout` in the runner now starts without a floor.

## Planted bugs

Seeds 1 to 4 each, with five mirrors. `forget-the-id` got by all four until the stateless builder began to send some changes again.

| Bug | Runs that failed | Broken, among others |
|---|---|---|
| `acknowledge-early` | 4 | saved, linearizable |
| `vote-while-unproven` | 4 | saved, no number used twice, never back |
| `switch-early` | 4 | whole |
| `forget-the-floor` | 4 | never back |
| `expire-early` | 4 | retention |
| `trust-the-clock` | 3 | retention |
| `mix-versions` | 4 | one version |
| `trust-the-disk` | 4 | no wrong bytes |
| `trust-the-relay` | 2 | no wrong bytes |
| `hold-for-ever` | 4 | sound servers |
| `forget-the-id` | 4 | linearizable |
| `ignore-conflicts` | 4 | linearizable |
| `read-stale` | 4 | linearizable |
| `elect-slowly` | 4 | no stall |

With the caching proxies, seeds 1 and 2 each caught `mix-versions`, `trust-the-disk`, `expire-early`, `acknowledge-early`, and the new `never-modified` and `cut-the-frame`.

With `--stages`, seed 1 caught each of `drop-later-revisions` (saved), `land-revoked` (a stage lands whole and once), `break-embargo` (embargo) and `move-tags` (a tag keeps one version).

## A stall with nobody publishing

With `--stages`, seeds 6 and 13 decided no publish for 6.2 and 5.4 s. Those histories were not kept. Seed 6 failed again, with 5.1 s, and no publish was under way in that gap: the run was over, and the steady publishers had stopped.
Two releasers and the lifter were still in `takedown`, which waits for servers to erase, and each published once more afterwards. The judge takes any time between two publishes for a stall.

To count only the time in which a publish is under way would miss a stalled `pin`. So the judge is as it was, and one more publisher goes on until the others are done. The longest waits were then 2.2 and 3.0 s, in one run of each seed.
Seed 13 had also passed the one run before that, so its cause is inferred.

## Two failures in 200 fresh seeds

Seeds 2001 to 2200 passed on `d8aecc6`. One unrelated fix later, seeds 3001 to 3200 failed twice on `bb66be6`, so a clean run of 200 bounds a rate and no more.
Both causes were read from logs and code.

- **3083.** Two publishes waited 13.3 and 14.8 s for the leader to replace damaged objects. Repair made one attempt at a time, and the one under way was waiting for
  an object that only a cut-off peer had. An attempt now starts over within a second of new damage. `TestAStuckRepairHoldsUpNoLaterOne` covers it.
- **3047.** `rotate` exited 7 although it was committed: the leader's disk was full, so the announcement that follows each admin command failed, and its error
  became the command's. It no longer does. Only the runner tests this.

The unrelated fix was for `slow failover`, which had passed only while reads were slow enough to outlast a 2 s bench. A named mirror that refuses a pin is no longer benched.

## The reader's other answers

The express lane came to answer 304s, 404s, `HEAD` and zstd by code of its own, and gzip to be put together from cached pieces. The recorder had never sent a
condition or a `HEAD`, or asked for zstd. Each server now also has a caching proxy, which sends 25 such requests down a new connection and records the bytes
that it would hand out. So the judge needed no change: a wrong 304 is a file of another version. It reads only the two versions last offered, since reads of
older ones would hold them and could hide an early expiry. It found no fault.

The runner's tree is too small for the planner of first copies, and it has no mount. So a script, which was not kept, started eight cold mirrors with uplinks of
100 to 400 Mbit/s on a tree of 280 MB, below three nodes with an `upload_limit`. It published every half second, killed and paused servers, and walked the mount
while killing its second process. Five runs had 58 kills and 43 pauses. Each mirror's first version and its last were read in full, and all 348,748 completed reads and 314
walks matched what had been published. Every store passed `verify`.

## Three waits in a row

| Commit | Seeds | Result |
|---|---|---|
| `f16895c` | 6001 to 6120 | All passed. In 6019 a mirror lacked a version for 10.6 s, excused by 1.0 s of hiccups. |
| `f2173fb`, with the proxies | 6201 to 6300 | All passed |
| `f2173fb` | 192 from 7001, stopped for the fix | **7086 failed**: a mirror lacked a version for 11.4 s, with 1.2 s of hiccups |
| `7d33c16`, with the first fix | 12 from 7201, stopped for the second; 7086 and 6019 | All passed |

In 7086 three mirrors restarted within about a second, and all stuck with 1.2 MB to go. Each gave its target up after 5.0 s, and one took 6.3 s more over the next.
The logs don't name a mirror's sources, so the causes were read from the code and then rebuilt on a simulated clock.

| Cause | Rebuilt (s) | Fix | Test |
|---|---|---|---|
| A starting mirror spared the origin for 4 s, which jitter and a tick of 1 s made up to 5 | 4.0 to 5.2 | It spares it for the 3 s that relays get anyway | `TestSparingTheOriginAddsNothingToTheWaitForStalledRelays` |
| Mirrors that are cut off together are rescued together. If a relay then sent a job's last object, the origin's answer was cut short and not noted. Nobody was benched, and the next level waited 3 s again | 6.2 | It is noted | `TestARescueThatARelayHelpsToFinishDoesNotStartTheWaitAgain` |

Each test failed before its fix, and now takes under 4 s. The second cause fits the 6.3 s, but the record doesn't prove it. My first guess was that scraps from two
relays had been taken for the link's capacity, which stretches patience to 5 s; twelve simulated timings never moved it. Seed 6019 was two waits of 5.0 s just after a
restart. The first fix covers one of them, and the other is unexplained.

The price of the first fix is that when a whole fleet restarts, mirrors whose relays are all still down turn to the origin up to 2 s sooner.
Both fixes are in `0660921`, on which seeds 7086 and 6019 pass. Seeds 7301 to 7500 then ran once on it, and all 200 passed with no stall excused. Two stalls in 412 runs
are too rare for that to prove them gone.

## A deletion that spans a recovery

One `backup-expired` drill reported a lost publish: a file that was added in version 56 was absent from 81, which was made at about the time of the power cut. Its history wasn't kept, and 30 more runs didn't repeat it.
The likely cause is the judge's. The deleter removes each file about 25 versions after adding it, and no publish of that run failed, so those under way at the cut were answered after the recovery.
A deletion that had landed would then find nothing to change, and print the current number. The judge took that number for the version that deleted the file.
It now accepts the absence if one run of a deletion began before a recovery and was answered after it. That this is what happened in that run is inferred, not seen.
A second model saw a landed deletion print the fresh number when it was run again after such a recovery, and deletions span the recovery in four drills of eight. It had the allowance narrowed to versions after the deletion's base.

For 0.7.0 a model ran the drill with twelve deleters and with no such allowance: seeds 1 to 10 on 0.6.0, and on the new code seeds 1 to 20, and seed 4 ten more times. None of the 40 runs had a violation.

| | Runs | Deletions that began before the recovery, and printed a later number | Those of them that a root shows to have landed before it |
|---|---|---|---|
| 0.6.0 | 10 | 33 | 1 |
| 0.7.0 | 30 | 66 | 0 |

So the inferred cause does occur on 0.6.0, though no read met it here. The origin now says that it no longer knows whether such a request landed. The one failure itself was not repeated.

## Gaps in the runner

| Gap | Cause | Change | Result |
|---|---|---|---|
| False "saved" violations in upgrade seed 850031 | Roots expired before a starved watcher asked for them. | The recorder also takes each acknowledged root from the publisher's state folder. The judge is as it was, and so compares those with the servers'. | In three runs publishers alone gave all 300 roots. A version that was never acknowledged can still be missed. |
| `origin-down` misjudged tags | It recorded a restore as a kill, to hold `/latest` to "never back". | A `restore` fault, which excuses only a tag that the mirror gave before it. | Seed 840003 passes, and has 4 violations if its restores are called kills. |
| The last audit took over its minute | It asked each server for one file at a time, and each request waited for a core. In four such records no read had failed, and the quickest hundredth took 0.2 ms. | 16 requests at a time, with the same files, limit and other readers. | On one core beside three busy loops, 13 s in place of 54, in one run of each. Both runs had a publish stall. |
| `trust-the-patch` was missed | A run made few patches, since the first edit had no base. Watchers only sampled the lists, and a mirror repairs what it finds. | The first version has the lists, and every watcher reads both after each edit. | Seeds 1 to 3 give 89, 53 and 71 violations, and gave 5, 26 and 54, two of those on busier cores. |
| A drill with twelve deleters stopped at `--without acknowledged-versions` | A checkpoint had reached a mirror before its roots. | The operator gives those up if all are above the newest version that a mirror offered. | Not seen again. |
| A Go test deleted a failure's history | It was in the test's own folder. | It stays, and the output has the last 10 s. | |

Seed 850031 was run again on one core. It had no false violation, but two publishes waited 7.1 and 9.4 s, which is over the limit even without the hiccups.

## A tag that a kill took back, and a revert that kept missing its turn

`--stages` seeds 41 to 44 ran on `ae93b4d2`, two at a time on four cores of a busy machine. Seeds 41 and 43 failed.

**Seed 43.** A mirror gave `tag-2`, was killed 160 ms later, and said 409 for it after its restart. It came back on version 29, and 30 and 31 had been published since the tag.
A checkpoint waited up to 1 s to share its version's sync, but was served at once. Now one that changes a tag is saved without that wait, and a mirror answers for a name only when what it says is on disk.
Versions, and relays' passing on of checkpoints, wait for nothing new. To save each checkpoint before adopting it would have put a sync into every hop.
`TestAMirrorSaysOfATagOnlyWhatItHasSaved` and `TestATagIsSavedWithoutWaitingForAVersion` each failed before the fix.

Reading that code showed a second user of unsaved checkpoints. `revoke` and `takedown` wait until a mirror has the act, and took `GET /checkpoint` as proof. With a mirror whose disk refused the write for a minute, the
revocation counted as mirrored at once. They now ask for `/checkpoint?saved`. To make the plain path wait was the first idea, but the origin reads it to learn that it has lost history, and there an unsaved checkpoint is
just as good evidence. A new path would have made `revoke` fail in a fleet of 0.7.0 mirrors; those ignore the query, and keep their window of a second. The test is `TestARevocationCountsAsMirroredOnlyOnceItIsSaved`.

**Seed 41.** A revert of two package lists waited 6.8 s, while over 20 versions landed. It ended in a conflict that arose only near the end, so until then it was being overtaken. The origin logs nothing about turns,
so a build that timed each step ran seeds 8101 to 8103. Two reverts of large texts took over 3 s to judge. One then spent 3.1 s in a turn of 0.1 s.
A revert searches its texts for the names of deleted files, and did so afresh whenever a version that deleted something overtook it. It now reads them once.
`TestARevertReadsItsTextsOnceHoweverOftenItIsOvertaken` counts the reads. That this is what held up seed 41 is inferred, not seen.

| Build | Flags | Seeds | Result |
|---|---|---|---|
| `401460e7`, with the tags' fix and the timings | `--stages`, three at a time beside a compiler, on four cores | 8101 to 8103 | **All failed**, with 10 stalls of up to 11.2 s and 46 s of hiccups. No other promise was broken |
| `136747cb` | `--stages --uploads` | 8201, 8206, 8208 | Passed |
| `136747cb` | `--uploads` | 8202, 8207 | Passed |
| `136747cb` | `--stages`; none; `--far --uploads` | 8203; 8204; 8205 | Passed |
| `136747cb`, with the timings | `--far --afar --uploads`, two at a time on four busy cores | 57112 to 57115 | **57112 failed**: three publishes waited 6.3 to 6.8 s, with 1.1 s of hiccups each. The others passed |

Seeds 8201 to 8208 ran one at a time. None had a stall excused, and the longest wait was 2.7 s.

**Seed 57112 was not explained then,** but [has been since](#seed-57112). It had [failed before](far-publish.md#one-stall), and was run to trace that. This time the waits came in the 9 s after the lead was handed to the publishers' nearest node, with every node up.
The new leader held none of those three requests for as long as 1 s, so the time went before their last calls. In the first failure the lead also moved, but at the end of the wait.
No follower waited the full 4 s for pushed objects, which was the guess.

**A run in CI** on a machine with a load of 230 had 14 stalls, and a gap of 35 s. For 67 s the recorder itself was stopped for 70% of the time, `GET /latest` took up to 5 s, and the nodes lost each other with no fault on.
Once the load lifted, the waiting publishes ended within a second, and later ones took 0.1 s.

## Seed 57112

A build that timed each call of publishers and nodes ran `--far --afar --uploads --seed 57112`. Alone on four cores it waited 2.0 and 2.5 s. Two at a time, as when it had failed, left the cores 0.8% idle, and three of six runs failed.
The traces show two causes. The earlier histories were not kept, so that these were theirs is inferred from the symptoms.

**An import waited 6 s while other publishes took one.** The guess of the 4 s for pushed objects was right, and the killed follower had nothing to do with it.

1. The importer uploads a patch of a few kilobytes, which waits for more to fill a push.
2. An admin takes some other file down. Every takedown erases the loose patches, since one may hold any file's bytes.
3. The leader can't read the patch, and dropped the rest of that push with it. But it had told the followers that all was on its way.
4. A follower gives up after a second in which nothing arrives. Other publishes kept arriving, so it waited the whole 4 s, and then fetched over cold connections.

The leader now pushes the rest. Whenever an object turns out not to be coming, also because lanes have failed, it replaces the request with one that doesn't name it as pushed.
`TestFarFollowersDoNotWaitForAPatchThatATakedownHasErased` took 5.2 s, and takes under 1.5.

**Publishes waited in the seconds after a handover.** The new leader opened 288 lanes to each of four followers, and its successor as many to two or three more. Two followers were both 120 ms away, on the edge between two classes of distance.
So they took turns as successor about once a second, and each turn closed and opened 576 lanes. TLS handshakes were 13.5% of all CPU over 12 s. A rebase of 2,200 changes took 0.9 s, and one publisher's handshake with the leader beside it timed out.

| Change | Test, seen to fail without it |
|---|---|
| A far successor stays until another is 20 ms nearer. | `TestFollowersThatAreAboutAsFarDoNotTakeTurnsAsSuccessor` |
| Spare lanes open one at a time while handshakes are late. | `TestSpareLanesMakeWayWhileHandshakesAreLate` |
| The node that is about to get the lead is the successor, and so opens lanes beforehand. | `TestTheNodeThatPublishersHaveChosenIsTheSuccessorBeforeTheLeadMoves` |

| Two at a time on four cores | Each run's longest wait, s; those in bold failed | Hiccups, s |
|---|---|---|
| Before | 6.1, **10.0**, 6.2, 4.3, **8.5**, **9.1** | 10 to 12 |
| With the push's fix and the first change | **6.6**, **6.8** | 9 to 10 |
| With the second too | **6.7**, 6.1 | 8 |
| With all, in a plain build | 4.4, 4.3, 5.6, 4.4 | 8 to 10 |

The 5.6 s was excused by its hiccups. The last of those runs **failed** for another reason: [a mount refused a restored file](bugs/mount-refuses-a-file-that-has-been-restored.md). Alone, the seed waited 3.2 s.

**What is left** is that the first large upload after a handover opens the lanes that it needs all at once: 85 to each follower for 2 MB. On cores with nothing to spare, that still costs the other publishes seconds.
