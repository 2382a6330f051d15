# What did new testers find in 0.8.0, and in the fixes?

All testers and developers were models. Each tester had the manual, the promises and the known bugs, and none wrote the code that it tested.
Their cases are in [`experiments/cases-0.9`](experiments/cases-0.9), and each has a page in [`bugs/`](bugs/README.md).

| Tested | Finds | Of those, caused by a fix |
|---|---|---|
| 0.8.0: the core, with a record checked against the promises | 6: 3 wrong answers, 2 hangs, 1 other | |
| 0.8.0: the mount, exports, caches and reading | 9: 1 wrong answer, 2 hangs, 6 others | |
| 0.8.0: the operator's tools | 10: 4 security, 1 crash, 1 hang, 4 others | |
| The fixes to stages and guards | 12: 8 losses, 2 security, 1 wrong answer, 1 other | 7 |
| The fixes to the redirector and `setup` | 10: 6 wrong answers, 4 others | 7 |
| The fixes to recovery | 6: 1 loss, 1 wrong answer, 4 others | 2, and 3 in the new return of stages |
| The fixes to mirrors | 7: 1 wrong answer, 1 hang, 5 others | 3 |
| The fixes to the index check | 7: 1 crash, 1 stall, 5 wrong verdicts | 3, and a part of another |

**What that shows.** Half an hour with a fix found as much as an hour with the release. Nearly every regression came from a fix that kept new state in order to know something:
a job's shared id, a saved takedown, a count of refreshes, a pledge. The fixes that only moved a check held.
The fixes of these finds have had no tester of their own yet.

**What the fixes cost a quiet publish.** `slipway-lab fleet --internet --mirrors 24 --interval 3s --warm-up 4 --count 10 --sessions 3200`, on 32 idle cores, in turns:

| Mirrors of 100 Mbit/s or more | 0.8.0 (146a8110) | 1735d162 |
|---|---|---|
| p50, s | 1.04, 1.04, 1.01 | 1.09, 1.11, 1.10 |
| p99, s | 1.24, 1.18, 1.18 | 1.30, 1.32, 1.31 |
| The origin's copies while seeding | 3.7, 3.6, 3.9 | 4.4, 4.6, 4.7 |

The lag is probably the round trip in which [witnesses](rebooted-mirrors.md) are told, but that wasn't timed alone. The seeding trees differed in size (16 to 27 MB against 13), so the copies may not compare.

**A flaky test.** `TestAnExportAfterAPowerCut` once read the earlier version's bytes. It mounted each cut from one file name. Another process's mount namespace had kept the last one mounted,
so the kernel gave the same file system again. That repeats by hand with `unshare -m`. Each cut now has its own file.

**A test that followed a design.** `TestAPublishWhoseLeaderPausesAsksItWhileItWaits` times the wait for a silent leader, with a change that can't come back after a recovery.
An addition to a stage now can, and so took 2.6 s where the test demands 4 to 4.7. It sends a take-out instead, with the same limits. No second reader has checked that.

**The outside check of the promises** ran four seeds after most fixes, with nothing tolerated. Two failed its rule for visits: a polling dnf kept a lost version, and one apt update named two versions. b5684432 mends the first, and the second only for apt on one connection, so one seed [still fails](bugs/one-apt-update-names-two-versions.md).

## The second set of testers

Four new models tested the code after the work on speed, for about 55 minutes each. Five more then took the fixes as they landed, for half an hour each.

| Tested | Finds | Notes |
|---|---|---|
| The core under bursts, with a record checked against the promises | 11: 6 wrong answers, 5 others | Nine runs of about 11,000 versions lost and mixed nothing. |
| Clients and the redirector | 18: 13 wrong answers, 5 others | Seven pass on 0.8.0. |
| Stages, reruns and recovery | 18: 13 losses, 1 wrong answer, 1 leak, 3 refusals | Nearly all were a rerun or a kept stage that undid a revert. |
| Limits, indexes and the search for keys | 12: 4 wrong verdicts, 4 leaks, 3 of memory or disk, 1 stall | |
| The fixes to readers | 13: 7 wrong answers, 6 others | All were regressions. |
| The fixes to mirrors | 7: 3 wrong answers, 4 outages | The outages were regressions. |
| The fixes to guards | 11: 1 loss, 4 wrong answers, 1 leak, 3 of memory, 2 refusals | |
| The fixes to recovery | 7: 5 losses, 1 wrong answer, 1 stall | |
| The fixes of those finds | 12: 1 loss, 6 wrong answers, 5 others | All in plain use. |

**What that shows.** The finds haven't thinned out, and they come from two places where the product must guess.
One is whether a request is a rerun, once a recovery has lost part of the history. The other is where a stock client's command begins, which every fix for one tool got wrong for another.
Consensus, the store and the transfer of versions gave no find. A comparer that ran every short script of downloads against three builds found in 40 s what single cases had missed.

**The quiet lag** is unchanged. With the same command and one seed, in turns, the slowest fast mirror of the first four publishes took 1.27, 1.18 and 1.16 s on 0.8.0, and 1.17, 1.17 and 1.18 s on aa0746631.

**The lab's judge** gained rules for indexes, write-once paths, jobs' keys and the redirector, and a prepared landing. It caught four planted bugs, and no real one in 24 runs.
Its first stage had 2,500 files and was never prepared, which only a print in the origin showed.
## The release

Three new models tested the code for an hour, and four more took the fixes as they landed, for about half an hour each.

| Tested | Finds | Notes |
|---|---|---|
| The core, with a record checked against the promises | 2 stalls | Both beside a full node after a power cut. 21 runs lost and mixed nothing. |
| Clients and connectors | 13: 6 wrong answers, 7 others | Nine pass on 0.8.0. |
| The operator's tools and the upgrade | 3: 1 loss, 1 leak, 1 other | And three errors in the manual. |
| The fixes to reruns and stages | 8: 2 losses, 1 wrong answer, 5 others | Six were regressions of those fixes. |
| The fixes to recovery and mirrors | 3: 2 losses, 1 wrong answer | 0.8.0 has all three. |
| The fixes to the redirector | 15: 10 mixed answers, 5 stale ones | Most were regressions. |
| The last fixes | 5: 2 stale answers, 2 failed commands, 1 stall | Four were regressions at the redirector. |

**What that shows.** The core has gone quiet, and the redirector's guess of where a command begins has not. Each round of fixes for wget, rclone, pip and uv brought a smaller round of finds.
The choice throughout was to be stale before being mixed, so several tools are now staler than on 0.8.0. The last fix, for a script that polls a listing, has had no tester.

**The fault runner's own faults** failed CI twice, and [a build that kills commands late](bugs/lab-takes-a-retrys-right-refusal-for-a-fault.md) found four more such faults, and four bugs in retries.

**The quiet lag** is unchanged. With the same command and one seed, in turns, the slowest fast mirror of the first six publishes took 1.25, 1.18 and 1.18 s on 0.8.0, and 1.17, 1.20 and 1.18 s on 94d696c1.
The slowest first copy took 7.5, 6.5 and 7.4 s, against 6.7, 7.5 and 12.8.

**Stored data** of 0.4.0 to 0.8.0 passed all 99 checks on 85c64371, and a running 0.8.0 cluster was upgraded a node at a time. 0.3.0 failed one of 84, for [a known limit](bugs/rebooted-slow-mirror-serves-no-latest.md).

**After the last fix,** the outside check ran 16 kinds of run on seeds 99500 to 99515, with nothing tolerated, and 15 passed. None lost a publish or gave a wrong answer.
In 99503 a second `recover` changed nothing and asked to be run again, saying that the old origin had gone on. The checker doesn't do that, and what had moved was not traced.

**The older cases** then ran beside that check and CI, at a load of three times the cores. The three in `limits` show their limits. `mark-deleted-while-running` failed once, with exit 6, and passed three times afterwards; it was not traced.
Two others couldn't set up, and did later. Three need a `.slipwaypartial`, and have [ported copies](experiments/cases-0.9). `embargoed-file-lands-during-a-rolling-upgrade` and `up-to-misses-trusted-versions` did not set up, as before.
