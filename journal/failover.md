# Losing a far leader

With nodes 80 to 150 ms apart, [fault runs](bugs/new-far-failover-waits-over-5s.md) kept publishers waiting for over 5 s, and followers behind for over 10.
A model timed each step with a throwaway trace, on four cores of a busy machine.

## Results

| `faults --far --farm 24`, each run | Longest wait before, s | Now | Longest lag over 10 s before | Now |
|---|---|---|---|---|
| Seed 830001 | 4.4, 5.2 | 4.1 †, 5.4 ‡ | 24.4, at least 10.2 | None, 10.9 ‡ |
| Seed 840005 | 11.5, 5.6 | 4.6 | Not noted, 10.7 ‡ | None |
| Seed 3 | 3.5, 4.2 | 3.8 | 22.4, none | 12.5 ‡ |
| Seed 1, `--afar` | 7.1 | 4.7 | Not noted | None |

‡ Excused by the judge, for the machine's hiccups. † It failed, as the search for an order gave up after a minute. A greedy search, which takes every answer that fits before the next version, found one at once.

A seed doesn't fix who leads, so its runs differ. A build with half of the changes failed three of these four. The last change, for a snapshot that the log has left behind, came after all of them.
**`--far --stages --seed 820004` still failed, at 8.6 s.** Three of five nodes had just rebooted or been wiped, so every voter was needed, and one spent 4.3 s on four entries. Stages' trees were fetched one by one, until [the second round](#the-second-round).

## Where the time went

The changes were not timed apart. These are the costs in the traces.

| Step | Cost, s | Now |
|---|---|---|
| A new leader waited for the old one's copy of an upload. The publisher then settled, began again and uploaded. | 1.5 or more | The publisher keeps up to 16 MB, and sends what the new leader lacks under the same id. |
| It asked mirrors, read clocks and opened its pushes in turn. | 0.4 to 0.6 each | Side by side |
| A fetch that ended late made Raft follow a dead leader again, and refuse votes. | 0.4 | The leader stays forgotten. |
| A follower fetched for uncommitted entries one by one. | 0.5 to 1.7 each | Those of earlier terms go together, and so do those behind a slow fetch. |
| A snapshot's objects expired while they were fetched. | The whole fetch, and up to 3 | They linger up to a minute, and the next snapshot follows at once. |
| After a snapshot, Raft sends nothing if its log has moved on. | 4 | The next follows at once. |
| A level of nodes came over one connection, in a window that tiny replies had set. | 1.3 to 1.6 a level | A fresh, wide pool. **No clear gain:** such levels still take 1 to 2.4 s on these cores. |

The wide pool at first made things worse: a start's check, entries and a snapshot each fetched the same 9 MB, and publishers waited 8.9 s. They now take turns.

A request that is sent again no longer begins again, which was where it heard of the new leader's doubt. So it now takes a ticket from each new leader, and heeds that too.

## Who leads next

On real machines `asia` won the election after `eu` died, and kept the lead. A publisher named another node only if it was under half as far, and 80 ms is not half of 150. A quarter nearer now does.
The leader also names its nearest follower as heir. That stands after one tick, and the others after four to six. An heir that can't win costs about 0.2 s.

## A starved origin

Seven leaders gave way in 80 s because their polls for room took over 1 s. A member that answers heartbeats is now taken at its last word. A longer timeout would have slowed the case that the poll is for.
Elections after 1.5 s of real silence remain. Only a test shows this fix: the starvation was not repeated.

## A small publish on a lossy path

A far follower sometimes offered a version 0.3 to 0.9 s late. The log's few packets were suspected, but the objects take dozens, on one connection that has cooled. They now go over the lanes as well, when those are idle, at the cost of a second copy.

| 60 kB until every node offers it, with Reno and 0.5% loss; three runs of 30, all side by side | Median, s | Slowest |
|---|---|---|
| Before | 0.65, 0.71, 0.70 | 1.56, 2.03, 1.96 |
| Now | 0.34, 0.36, 0.36 | 0.43, 0.51, 0.49 |

That is `farm everywhere`, with a smaller file and pauses of 0.5 s.

## Why a silent node must cost 2 s

The promise is that a publisher who can hear the recovered node within 2 s reports nothing that left-behind nodes decided. And `recover` must work on a survivor that reaches nobody.

Take two runs. In one, node C is frozen. In the other it was recovered long ago, is cut off from every server, and has just become reachable from this publisher, with replies that take 1.9 s.
Until 1.9 s after the publisher asks, it and all the other nodes have received the same messages in both. So if it reports success sooner in the first, it does in the second, and that publish is lost.

| Way out | What it gives up |
|---|---|
| `recover` waits out a lease | Nothing, but it doesn't help: the second run allows any time since the recovery. |
| A publisher remembers the silence for a while | The promise, for that long after its link has healed |
| `recover` must tell a majority of some witnesses, whom publishers ask | Recovery without those witnesses |
| The nodes ask, in place of each publisher | The whole promise. They ask every second already; it is for when only the publisher can reach the recovered node. |
| A shorter wait | Publishers on slow or lossy links |

So the target "as with none" stays missed. `member remove` ends the wait.

## Not done

- On real machines the first fix among 400 builders is acknowledged after 4 to 7 s, though served in 1. They all start on its host at that moment, which is the guess. It was not traced.
- The landing that once hung for 30 s left no record that we found.
- [The lanes' costs](far-uploads.md#what-it-costs) with no loss, and on slow uplinks, are as they were.

## The second round

A model traced the seeds that still failed, step by step. Each change has a test that was seen to fail without it. The gains are those tests', on the simulated clock, and so each stands by itself.

| Seed | Cause | Change | Before | After |
|---|---|---|---|---|
| 910033 | A publisher with no ticket began its 2 s after the election. | [Followers say whom to ask](#the-wait-passes-during-the-election). | 2 s after the ticket | Under 0.5 |
| 7301 | Lanes waited 2 s for a frozen leader, and the plain upload then 2 s more. | It looks for the leader first. | 4.1 s | Under 3 |
| 820004 | Stages' trees were fetched one by one, and before the versions'. | All go together, and each level over up to 64 connections. | 43 round trips | 11 |
| 820004 | Every voter was needed. Two unproven leaders in turn gave way after 3 s, and each restarted a wiped node's fetch. | Such a leader stays. | Gives way | Stays |
| 820004, 5 | A builder's megabyte went down the chain, on one cold connection for each hop. | With up to four batches waiting, all followers fetch at once. | 7.2 s | Under 1.5 |
| 820004 | A follower that lacked part of the last leader's upload found that out level by level, in 4 to 5 s. | A new leader forwards what it is asked about. | At the commit | Before it |
| All | A new leader read the others' clocks over new connections. | Followers read them too. | Open after 1.0 s | 0.5 |
| 910033 | Publishers asked every node every 10 ms during an election. | A node holds its reply for up to 0.3 s, and they pause 80 ms. | Not timed | |
| 820004 | A new leader opened hundreds of lanes at once, and a connection to it then took 1.6 s. That the one caused the other is a guess. | Sixteen at a time for each follower, unless an upload needs more | Not timed | |

| `slipway-lab farm`, alternately | Before, s | After |
|---|---|---|
| `leader-lost`: 10 MB from the kill | 2.74, 2.92, 2.77 | 2.37, 2.59, 2.57 |
| The same, for later publishes | 1.89, 2.06, 1.97 | 2.02, 2.03, 2.09 |
| `failover`, with a follower 100 behind | 4.10, 4.11, 4.61 | 3.92, 4.02, 3.98 |

### Fault runs

**Most still fail.** They had five cores, of which the host took 36 to 54% where that was measured, and other tests ran beside some. So they show neither that the limits are met on a quiet machine, nor that they are not.
Each figure is one run's longest wait of a publish, in seconds. Those in bold failed; the others passed, most of them only once hiccups were discounted.

| Seed, with `--far` | Before | With some of the changes | With all |
|---|---|---|---|
| 910033 `--farm 24` | **7.2**, **8.6** | 5.0, **7.9** | **14.3**, **5.5** † |
| 7301 `--afar --farm 6 --stages` | **4.9** ‡ | **6.3** | **6.3** ‡ |
| 820004 `--stages` | **14.5** | **6.3**, **7.0**, **6.5**, **5.1** ‡ | **11.3** |
| 5, 910041, 910042 `--afar --stages` | 4.4 for the first | **6.4**, 6.5 for the others | |
| Fresh: 950101 `--farm 24` | | | 4.3 |
| 950102 `--afar --farm 6 --stages` | | | **12.0** |
| 950103 `--stages` | | | 5.3 |
| 950104 `--farm 24` | | | **19.4**, and 6.0 when run again for a trace |
| 950105 `--afar --stages` | | | 5.4 |
| 950106 `--afar --farm 6` | | | 5.0 |
| 960201 `--stages` | **12.1** | | **6.7** |
| 960202 `--farm 24` | **26.9** | | **26.8** |

† For a wiped node's catch-up of 19.7 s, with 8 s of hiccups, which was not traced. ‡ For an addition to a stage, of 6.5 to 7.2 s.

### The wait passes during the election

The argument came before the code.

1. A proven node that knows of no other leader puts its doubt in its replies to `begin` and `leads`. The publisher asks those servers at once, and again every 2 s. This *early* inquiry needs no ticket, and replaces the ticket's `standby`.
2. When a ticket comes, its servers are all asked afresh, as before, and any answer that precedes the reply is acted on.
3. The one difference is that the publisher doesn't wait again for a server that has just let an early inquiry's 2 s pass. A server that answered, or refused the connection, gets its full time again: it may have been recovered since.

So every outcome that needed a full 2 s for each absent member still follows one, from this command, over its own link. Those 2 s may begin up to 4 s before the ticket, as they would have with a quicker election.
Nothing is remembered between commands, and nobody's silence stands for another's. `standby` was weaker, since a refusal counted for 10 s and nobody was asked again.

**The first version was wrong.** It let a silence count for 10 s, as `standby` had. A publisher that idled after an election then gave the absent member no time, and an existing test failed 6 runs of 40. The code was changed, and not the test.
The second [missed part of step 3](bugs/v6-early-silence-outlasts-an-answer.md).

### Still open

- Commits of 10 and 18 s on a starved leader. [The third round](#the-third-round) found the likely cause.
- A catch-up still takes five or six levels of at least a round trip each. A list of the new objects from the leader would make that two. More connections gave no clear gain on these cores, where a handshake took about 5 ms.
- A new leader's 0.5 s for a silent mirror follows its followers' catch-up. It guards against old disks, and was left alone.
- Stages get no lanes, so 3 MB from afar took 6 s with no fault.
- A publish that sent a patch can't send the result to a new leader, by the code, and so begins again.

## The third round

Runs with near nodes broke the 5 s too, on three saturated cores. A model traced each step of the origin and of the publishers. **The product made a shortage of CPU much worse,** and did so before the second round too.
Each change has a test that was seen to fail without it, except the second, whose test checks both cases.

| Cause | In the trace | Change |
|---|---|---|
| Publishers' handshakes queued behind those of followers that were catching up. | 2,618 waited 1.1 s on average, and up to 5.4. Callers gave up at 2 s and dialled again. | Hosts take turns. |
| A busy follower answers in over 20 ms, and so counted as far. | 96 lanes to one follower after another, on the same machine. Catch-ups dialled 803 times. | The kernel's round trip bounds the estimate, and a catch-up from a near leader has one pool. It dialled 82 times. |
| A slow publish that met an uncommitted version caught up only with the committed one. | It missed three turns in 10 ms, counted as bulky, and slept 2.6 s for stamps, half of that with the whole tree reserved. | It first waits for that version. |
| After a failover, a stage paused for the versions that were being sent again. This one was [new](fix-among-builders.md). | 1.2 s of an addition's 5.4 | No pause in a successor's first 5 s. |

Otherwise the stages' pauses were not the cause: none took over 1.2 s, though yielding cost one upload of 6 MB about 1.5 s. That upload and the backups are new in `--stages`, so the first row below had less to do.

These are all the runs, one at a time, with other tests on the machine. Figures in bold failed. The others passed once hiccups were discounted.

| Run | Build | Cores | Stolen, % | Hiccups, s | Longest wait of a publish, s |
|---|---|---|---|---|---|
| `--stages`, seed 2 | Before the second round | 3 | 24 | 21.7 | **18.3**, and 6,473 slow handshakes |
| | Before, twice | 3 | 36, 31 | 33.2, 16.8 | **11.5**; 6.6 and **a catch-up of 19.9** |
| | The first change | 3 | 19 | 23.7 | **8.6** |
| | The first two | 3 | 20 | 14.0 | 6.1 |
| Seed 36014 | Before | 10 | 50 | 12.0 | 3.7 |
| | Before, for 10 s | 3 | 36 | 11.0 | 7.2, and **an addition of 10.0** |
| | The first two | 3 | 25 | 16.7 | 6.3 |
| Seed 1 | Before; the first three | 3 | 35; 36 | 21.6; 16.0 | 5.7; 4.5 and **a wrong status** |
| Seed 36012 | Before; the first three | 3 | 32; 30 | 22.3; 22.2 | 6.6; 5.5 |
| Seed 3, for 8 s | Before | 10 | 55 | 4.1 | 1.4 |
| Plain, seed 390002 | The first two | 3 | 30 | 13.8 | 4.9 |
| `--far`, seed 910033 | The first two; three | 5; 10 | 41; 44 | 16.6; 8.4 | **7.5**; **6.8** |
| Seed 820004 | The first three | 10 | 53 | 11.7 | **7.5** |
| Seed 7301 | The first three, twice | 10 | 47, 45 | 6.1, 3.2 | 5.3 in both, and **additions of 9.5 and 5.4** |
| | All | 10 | 44 | 2.3 | **6.2** |
| `--stages`, seed 3, for 8 s | All | 10 | 44 | 2.8 | 1.0 |

Seeds 1 and 36012 had failed earlier and passed here unchanged, so one pass shows little.

### What is left

- **Every far run still failed,** and not for hiccups alone. In 910033 the election took 1.1 s, the leader was ready 2.4 s later, while its one follower fetched, and publishers needed 3.4 s more.
  In 7301 a silent leader cost 2 s, finding the next 0.9, and sending again 2.4. Seed 820004 was not traced.
- In a tester's `--far --seed 1010042`, an unproven node won the election and gave way after 3 s, by its log.
- The wrong status was 409 for an expired version. By the code, a follower that is behind frees what has expired at the leader, while its own checkpoint still has that version's tag.
  Keeping the version would leave a full follower stuck.
- A far member that is reached through a local TCP proxy now counts as near, and gets no lanes.

## The fourth round

These are the first runs on a quiet host: six cores, with 0.1 to 1.3 s of hiccups in a far run. A model traced the misses with throwaway timings. Each figure is one run's longest wait of a publish, in seconds, and those in bold failed.

| Seed, with `--far` | Before | With the first three changes | With five | With all |
|---|---|---|---|---|
| 4411 `--stages` | **7.0**, **5.3** †, **5.0** † | **4.8** †‡, **5.1** †, **4.9** †‡ | **4.4** †‡, 4.0 †, **4.8** †‡ | **5.7**, 4.6, 4.9 †, 4.9 † |
| 7301 `--afar --farm 6 --stages` | **5.5**, **5.7** † | 4.8 †, 4.5 † | | 4.3 |
| 910033 `--farm 24` | 3.9, **5.7** † | 3.8 † | | 3.6 |
| 820004 `--stages` | 3.3, 4.6 † | 4.2 † | | 3.6 |
| 910041 `--afar --stages` | | | | **5.7** |

† A traced build, whose clocks don't jump. ‡ For an addition to a stage, of 5.2 to 6.6 s.

Gains are those of each change's test, on the simulated clock, which was seen to fail without it.

| Cause | Change | Before, s | After |
|---|---|---|---|
| A silent mirror's 0.5 s, or 2 s after a whole restart, began only when the leader was ready. | [It passes during the election and the catch-up](bugs/survey-waits-after-the-election.md). | 1.8; 3.3 | 1.3; 2.6 |
| Far followers fetched a stage's batches over cold connections, and a slow one had 10 s. | [Idle lanes, and 3 s](bugs/additions-wait-for-far-followers.md) | 27.6; 7.7 | Under 2; under 4 |
| A paused leader's 4 s to tell of a recovery began 1.5 s late. | [It is asked after 0.5 s](bugs/paused-leader-is-asked-late.md). | 5.5 | Under 4.7 |
| A mirror answered during the election, and fell silent before its end. | Its answer counts. | 3.4 | Under 2.5 |
| Since the second change, a follower paused stages for a stage's own bytes. | The request pauses them, and not the lanes. | No test | |
| A leader that had restarted was not offered the upload again, so nothing was forwarded. A follower took 1.7 to 2.1 s over the tree; that this was why is by the code. | It counts as new (`TestALeaderThatHasRestartedCountsAsNew`). | Not timed | |

The first change at first counted only silences, as publishers do. The next two traces showed the whole wait again, from mirrors that were cut off in between.

### Near nodes on few cores

An addition in `--stages --seed 3` had once waited 10 s on two cores, where 0.6.0 passed. It is no regression. The same addition of 6 MB took 7.2 s and at least 6.5 on 0.6.0, and passed as a fault split the wait, or for hiccups.
It took 6.6 and **8.1** s before these changes. Afterwards one run had no stall, and one an excused 5.6 s.

On three cores seeds 36012 and 36014 had no stall. The first failed for [a mistake of the lab's](bugs/lab-editor-meets-the-undo-guard.md).

### What is left now

- Every remaining miss followed restarts of at least two of the three nodes. Connecting and electing take 0.9 to 1.4 s, finding where the follower's log ends 0.2 to 0.7, its catch-up 1 to 2.2, and the publish 0.9 to 1.3.
  In 910041 a wiped node was needed. `TestKnownAFarFollowerThatIsNeededCatchesUpWithinAPublishsTime` shows the catch-up's part. A list of the new objects from the leader has still not been tried.
- So no far run is steady enough for CI.
- The guard against left-behind nodes takes 4.5 of the 5 s when a leader pauses. A call that begins over 0.5 s after the pause, in a publish that began before it, must miss the limit.
- In one run of 910033, publishers ran for 1 s after their reply. Fetching a rotated key past a silent server is the guess.
- Nothing was tried against elections on a starved origin. The landing that hung for 30 s did not recur, and the run with power cuts was not repeated.
