# Tests that don't depend on the machine's speed

## The problem
Two tests of `internal/read/session` failed in CI on a commit that had passed on 32 cores and on two. Each took 2.5 s, and neither had a timeout in it.
They raced one of the product's: once a named server has offered a version, the others have half a second to beat it. On a busy machine the better server missed that.
The client was right, and the tests assumed a fast machine.

Our wrong belief was that a pass on two cores shows that a suite is steady. Two idle cores are slow, but evenly so. What fires a timer early is a stall.

## Finding the rest
`.ci/starve` runs a package on two cores beside two busy loops, and freezes it for up to 3 s about half of the time. It failed tests that had never been seen to fail:

| Package | Before | After |
|---|---|---|
| `session` | Four more tests in its first round | 0 of 6 rounds |
| `origin` | Over 25 tests in one round | 0 of 5 |
| `consensus` | 2 of 4 rounds | 0 of 6 |
| `mirror` | 3 of 3 rounds, five tests | 0 of 5 |

It doesn't find everything. That first round passed the two tests that CI had failed, since a freeze must land in a window of milliseconds. So the tests were also read for
races with timers, which found more in `client`, `mount`, `serve` and `e2e`.

## Options
| Option | Verdict |
|---|---|
| Mend the two tests by ordering their servers' replies | Leaves every other test that counts requests open to a hedge |
| Settings that lengthen the timers in tests | Tests of a server that hangs need the timers short, and the product would carry settings for tests alone |
| Run fewer packages at once | Makes a stall rarer, and CI slower |
| **`testing/synctest`, with a network in memory** | The product's own timers, which fire only when every goroutine waits |

Only the last was built. The session's tests moved over with no assertion changed, and "took under 8 s" now means the same on every machine.

## What it costs
- Those tests no longer cross real sockets. `e2e`, `cmd/slipway`, `serve` and the fault runner still do.
- A channel belongs to the bubble that made it, and zstd's coders hold channels. So the shared decoder is made at start-up, which takes 0.1 ms, and not when first used.
- A wait for a mutex stops the clock. [The origin's page](origin-tests.md) has what that changed there.
- **The cure brought a flake of its own.** `internal/mirror` crashed inside the race detector in 3 of 16 runs, as a bubble's timers share one of its contexts (go.dev/issue/78156).
  `.ci/starve` had missed it. `testnet.Bubble` keeps the process to one thread under the detector, and the package then passed 24 of 24. The linter refuses a bare `synctest.Test`.
- The scheduler is still random, so a test can still depend on the order of two goroutines.

## Flakes on a simulated clock
There a flake can't be the machine's speed, though it shows up under load. It is an order of goroutines or a random draw, and so usually the product's fault.
Hundreds of runs with `-cpu 2` and no race detector found these in minutes. One processor hid the first.

| Test | Failed | Cause |
|---|---|---|
| A patch is passed from mirror to mirror | 1 in 100 | A relay heard of a finished patch before it had it, and answered without its objects. It now waits up to 0.5 s for them. |
| A mirror whose relays all stall turns to the origin | 1 in 6 | A silent peer counted as prompt again after 2 s, and objects waited for it. |
| A link that has slowed receives nothing twice | 1 in 25 | Once most oversized requests were cancelled, the last four no longer counted as an overload. |
| A store that is behind is refilled before the node counts | Once | The test's fault: it throttled each connection, and a node now opens many. It throttles the link. |

## Keeping CI short
On two cores with an empty build cache, `.ci/run` was stopped after 19.5 minutes with the store's and the session's tests still to run. Other work shared the machine.

| Change | Gain |
|---|---|
| No debug information, and no optimizing of what is never run | 523 s before the first race test, then 352 s |
| No race detector for the six packages that start no goroutine | About 210 s of tests, then 30 s. It also runs the tests of `retention` that a race build had left out. |
| The detector skips the standard library's compression and cryptography, and `delta/deflate` | With zstd skipped too, three packages' slowest tests took 97 s of CPU, then 44 s |
| `clear_shadow_mmap_threshold` | 19 s in the kernel for those tests, then 8 s |

It now takes 16 minutes there, on the same busy machine, against a target of 15. 400 s of that is compiling tools and other platforms, and linting.

A race is now missed if one of its two accesses is only inside the skipped code. zstd stays watched, since its coders and buffers are pooled. A plain `go test -race ./...` watches everything.

[The audit](audit.md) checks that the changed tests are as strict as they were.

## The critical path
Before 0.6.0, `.ci/run` took 815 and 849 s on 32 cores. About 150 s passed before the first race test, and the origin's tests then took 650 s, where the next package took 450.
Each of the origin's 319 tests was timed alone. Four took about 100 s of processor time or more, on one thread, and each shared that thread with 19 other tests.

The figures are processor time, from one run each on four busy cores.

| Change | Before | After |
|---|---|---|
| The longest tests are split by subtest, and start first. The others are dealt in three hands for each process. | The stage model: over 113 s on one thread, when it was stopped | Its first seed of four: 68 s |
| Lint, builds, and the tests without the detector run beside the race tests | 150 s of waiting | Not timed alone |
| `redact` searches an input once. A recovery reads each config many times, and the power-cut test recovers at every write. | That test: 109 s | 37 s |
| `commit`'s fixture builds each file and decodes each node once. The detector drops a quarter of what is put in a pool, so small files kept allocating 1 MB. | The first of its two long tests: over 68 s, when it was stopped | The package: 74 s |
| The consensus tests sign with P-256, not with `httptest`'s RSA key | 96 s | 82 s |
| The stage model cuts each content once | A sixth of its profile | Not timed alone |

No workload, seed or limit changed. A stand-in package with the same names showed that `.ci/shard` runs every subtest exactly once, listed or not.

| Tried and left out | Why |
|---|---|
| Pebble's file system in memory unwatched. It handles writes byte by byte, which is at the top of the store's profile. | **87 false races in one test.** The linker keeps one copy of each generic function, and took `sync.Map`'s from the unwatched package. Beware of that when adding to the list. |
| `regexp` unwatched | It would hide some reads of pooled buffers, and `redact` was the only cause |
| The origin's folders on a tmpfs | A sample of 8 tests took 20 s, not 29. But on one thread a real sync is where other goroutines get in, so fewer orders would be tried. |
| `GOGC=400`, or one test at a time | 5% and 7% of that sample's processor time, which is within the noise |

## Timeouts in `e2e`
| Tests | Raced | Now |
|---|---|---|
| apt, dnf and pacman | The hook's 3 s | `slipway setup` keeps a `--timeout` that it is given, as a user on a slow link needs too, and the tests give 3 minutes. Sources that must fail keep the default. A renewal with the origin down waits its timeout out, and gets 20 s. |
| Publishes that are refused until a timeout of 1 to 3 s | The first refusal had to come in that time | The command is run again only if it says that nothing answered. A wrong answer fails at once. |
| `TestRenewalKeepsToItsTimeoutWhenServersAreSilent` | 6 s on the real clock, for a timeout of 2 s | It is in `setup/pin` on the simulated clock, allows 2 s, and checks the list too |

Two probes had fixed limits, and [no longer decide for good](bugs/late-answer-to-a-probe.md) when they run out.

## Out of memory on 32 bits
`TestPowerCutBeforeEveryWrite` kept all 6,102 of its crashed disks until the history had ended. With a third variant the store's tests reached 7 GB, and died as a 32-bit program.
The first guess was `TestFailureOfEveryWrite`, which only stood in the stack dump. Each crash is now checked as it is taken: the same 6,102, in about 1 GB.

## The hunt before 0.6.0
CI failed once on `TestASyncInOrderBeginsWithTheFirstFiles`: "it began with file 342". That looked like the step's arithmetic, which was indeed off by one, but 342 is the first file of the second step.
The pool lets each job's first request pass the others on purpose, so two goroutines raced to the source. The test now compares the simulated times of all requests.
Without the walker's wait for its place in line it fails 22 of 24 runs. It passes 576 of 576.

**The detector's scheduler, without the detector.** A race build shuffles the run queue, and is slow enough to be preempted anywhere. It also costs several times as much.
So most runs used `go test -overlay` on a copy of `runtime/proc.go` with `randomizeScheduler` on, and with `forcePreemptNS` and sysmon's longest sleep at 300 µs.
Tests were shuffled, on 1, 4 or 32 threads. Some rounds left out the slowest tests, and others repeated only new ones. Model tests made 500 or 1,000 cases a run. Part of a round of `e2e` was frozen at random, as by `.ci/starve`.

| Package | Tests run | Under the detector | Failures |
|---|---|---|---|
| `origin` | 3,440 | 195 | 0 |
| `mirror` | 1,804 | 115 | 0 |
| `serve` | 1,803 | 428 | 2, from metrics that a new page named: no flake |
| `store` | 1,659, of which 595 on 32 bits | 0 | 2 |
| `publish` | 1,202 | 128 | 0 |
| `e2e` | 935 | 413 | 1, and 3 from a long `TMPDIR` |
| `session`, `consensus`, `fetch`, `transfer` | 885, 532, 489, 269 | 100, 61, 35, 24 | 0 |
| `control` | 240 | 0 | 1 |
| `cmd/slipway`, `recovery` | 141, 7 | 39, 0 | 0 |
| `cmd/slipway-lab` | 3 | 3 | 1, from a check that had just been added |
| The others | 7,935 | 617 | 0 |

A last pass over the tests that were new since cd9b408 ran 922 more, 351 of them under the detector, with no failure. `TestStagesAgainstAModel` was 45 of those.

| Test | Failed | Cause |
|---|---|---|
| The first files | 4 of 120 under the detector, 0 of 120 without | The test's, as above |
| Takedowns against the model | About 1 case in 3,000 | [The product's](bugs/chunks-given-before-the-erasure.md). CI draws 200 cases. |
| Faults against the model | About 1 case in 4,000 | [The product's](bugs/takedown-beside-rot-frees-a-subtree.md), though we took it for the model's. A file whose bytes are another's chunk list was taken down while the folder above both was destroyed. |
| An endorsement counts only from a listed node | 1 of 4 rounds, and 0 of 400 alone | The test's. Its follower endorsed, and then gave a 404 that replaced its vote. With a slow leader that failed every time. The follower is now silent. |
| A checkpoint that turns up after a recovery | Once, when frozen | The test's: `recover` asked a mirror that had yet to listen |

`TestSigningKey/pacman` failed if `TMPDIR` had more than about 27 characters. gpg's sockets are now redirected to a short folder.

**Left as it is.** The fault runner reported stalls in 2 of 5 runs
on four cores that it shared with other tests and a whole CI. In one, a landing waited 30 s more after the load had passed, and then got its right conflict. That wait is unexplained.

### Edits that were checked by someone else
| Edit | Verdict |
|---|---|
| The old leader is silent in `TestAPublishThatOutlivesItsLeader…` | As strict. Without the early question it fails 20 of 20. With a closed port it had failed 53 of 100, and it now passes 200 of 200. |
| The releaser's pause ends with the run | As strict: no limit changed |
| A mirror's 409 for a tagged version counts as expiry | **Weaker.** It excused mirrors that keep tags, tags that were refused, and any moment of a drill. A 409 for a name was judged only at the end. All four are now judged. |
| A 404 for a tag that a recovery may lose | **Weaker:** it was excused before the disaster too. No longer. |
| `backup-expired` and the last audit pass over tagged versions | **Weaker:** also on mirrors that don't keep tags. No longer. |

The first form of the stricter judge was itself wrong, and failed a drill. Once a key has retired, a mirror rightly knows no tag until the next checkpoint comes. With that allowed, 20 of 20 runs with stages passed.

## A real clock beside simulated ones

`TestARerunThatQueuesBehindItsRevertDoesNotUndoIt` failed once in CI, at a load of 230: its three nodes started 13 and 20 s apart, and never heard each other in three minutes. It runs on the real clock, but was marked parallel.
Under the race detector a process has one thread while any test simulates time, so its cluster shared that thread with every busy simulation. `testnet.Bubble` already forbids that, and no other test of the origin did it. It now runs apart, with the same steps and limits.

## A limit that timed an election

`TestAMirrorThatFallsSilentAfterAnsweringRestartedNodesCostsNothing` failed once in CI: publishing resumed after 2.97 s, against 2.5. Its log shows three rounds of votes, and a leader after 2.5 s. The limit included the election, whose length is random:
in 240 runs it took 0.7 to 1.9 s, and about a sixth needed a second round. The test is about the wait for a mirror afterwards, so it now allows 0.5 s from when there is a healthy leader, where the old form allowed up to 1.8, and the promised 5 s in all.
A second model accepted that, and named what is lost: the election, proofs and catch-up are no longer held to 2.5 s, and the publish no longer begins while there is no leader. In 224 runs the wait was 0.15 s, and with the early survey's answers ignored it was 2.2 s in all six.

## The hunt before 0.9.0

CI refused a commit that had passed it elsewhere, because of [one test of apt](bugs/apt-is-sent-back-to-a-dead-mirror-by-a-peer.md). A model then looked for every other test that can fail by chance.

**Our guess was wrong.** We expected the real clock, starved, to be the main danger. `e2e` passed under the detector on three busy cores. With each server frozen at random,
for up to 1.5 s and about a sixth of the time, only two of its 404 tests failed. The frequent flakes were all on the simulated clock or in the heap, and one was the product's fault.

The rest was run with the detector's scheduler and no detector, as above, on one thread or three. Each test got about the same processor time, so a quick one ran 200 times and the slowest once.
That made about 55,000 runs of about 1,000 tests, new ones and those that sleep or count. Half of the origin's ran fewer than ten times, so a flake of 2% there would probably have been missed.

| Test | Failed | Cause | Now |
|---|---|---|---|
| `TestABadRelayIsRoutedAround/trickles` | 6 of 102, and 13 of 96 on later code | [The product's](bugs/new-lanes-bring-a-version-twice.md) | 0 of 173 |
| `TestAMirrorSkipsThePushesThatItsLinkCannotCarry` | 2 of 8 | The product's, twice: a note was behind the last bundle's shreds, which its author mended, and then [a key was](bugs/late-key-keeps-a-queued-push-going.md) | 0 of 114 |
| `TestAMirrorThatCannotFetchALostPack…` | 11 of 150 | It slept for 1 s, and the collector's next round came at that same moment | It also waits until that moment's work is done. 0 of 150. |
| `TestAStarvedHolderGivesUpWhenItsFellowsAllButStop` | 3 of 200 | It slowed the fellows by giving them new uplinks, so writes that were queued kept the old rate. They stopped about 10 s late, when the push was nearly over. | The rate changes at once. 300 runs gave up within 7 s, so the limit is 12 s and not 20. Without the product's rule it takes 41. |
| `TestTheCacheYieldsToTheRestOfTheHeap…` | 12 of 40 repeats | Its baseline, after one collection, counted an earlier test's cache of 56 MiB | The least of ten collections. 0 of 60. |
| `TestDnfPassesOverAForgedIndex` | When frozen | A list leaves out a server that answers 0.5 s after another, so only the forger was left | The second server is the origin, which the forger itself must ask |
| `TestACacheFetchesAnUnchangedPackageOnce` | When frozen | The same: one version of 20 went to the origin | The cache is the only server named |
| `TestARevocationThatNeverLanded…` | Not seen | It was parallel on the real clock, beside simulations | It runs apart |

That scheduler finds no data race. CI found one in `receive`, where a late note marked a feeder while the push's report read its account.

Other tests in `e2e` still need a mirror to answer within half a second of the origin. None failed, but a stall at the wrong moment could fail one.

### Less starvation in CI
In the first minutes, 100 to 250 threads wait for 32 cores. `e2e` used to run among them.

| Option | Verdict |
|---|---|
| `nice` for the simulated packages | Not built. They have some tests on real timers too, which would then get half of what they did, by arithmetic. It does nothing for the disk. |
| Fewer packages at once | Not built. Most are one thread under the detector, and the long ones would start late. |
| **The packages on the real clock run after the others,** beside only the origin's last tests | The load was 35 to 75 for them, and up to 357 before them |

The first run in that order took 17.6 minutes and 262 of processor time, on a machine that had other work. It showed three needless waits:

| Wait | Change |
|---|---|
| `e2e` left most cores idle for about two minutes. 22 tests had parallel subtests but weren't parallel themselves, so they ran in turn before any other. | They are parallel |
| The mirror's package took 480 s, of which one process with six histories took 281. The redirector's took 402 s on one thread. | Each history has a process, and the redirector's tests have four |
| The 32-bit tests began after seven minutes, behind the linter and the builds | They run beside those |

In the next run, again beside other work, `e2e` took 241 s and not 318, and the redirector's package 199 and not 402. The mirror's still took 476, and which of its processes was last wasn't seen.

We had taken the model of stages for the longest part. The last to end was a hand with the model of landings, whose 16 histories shared one thread, and began late. Each seed's four now have a process, and start first. That hasn't been timed.

## The last fixes before 0.9.0

One run of CI had five failures. Four came every time, from changes whose authors had run only the nearest tests. One of those was the product's: a landing's refusal for a revert came ahead of its conflicts, and so named only one path.

The fifth was `TestAPublishWhoseLeaderPausesAsksItWhileItWaits`, which took 3 s where it demands 4. The log showed an end just 4 s after the leader fell silent, a second before the publish began.
The call that fetched the ticket had probed every node, and returned at the leader's answer. A follower got its probe after the fault, and named the absent leader. So the client asked that one early, which is right.
With each probe made to yield the processor at random, it failed 13 runs of 40, each at 3 s. The test now lets those probes end first, and passes 40 of 40.

**Eleven tests that CI never ran.** Two of the origin's files are left out of a race build, and CI ran that package only under the detector. Six of their tests guard reverts against reruns. A repeat of new tests showed it, by finding none to run.
All passed. `.ci/run` now runs them without the detector, beside the others, for about 70 s of processor time.

**The hunt.** About 180 new and changed tests were repeated on four shared cores, under the detector or with its scheduler alone. None failed in about 6,000 runs. Most of the origin's ran only 10 to 50 times, and the slowest three times, so a flake of a few percent there could have been missed.

## The hunt before 0.9.0's release

A model repeated tests on four shared cores for two hours: about 40,000 runs with the detector's scheduler alone, and 11,000 under the detector. It found [one flake](bugs/signal-makes-a-full-socket-writable.md), which was the product's. Each older test of the origin and the mirror ran only about once, so a flake there would have been missed.

Repeats try only the timings that one machine has. So `e2e` was also run with one timing pushed to its end, by `go test -overlay`.

| Pushed | Tests | Failed |
|---|---|---|
| Mirrors are frozen throughout each script that publishes, and so skip versions | All | One, which needs a mirror to object to that very publish |
| A pause of 0.7 s after each command of such a script, so that mirrors skip none | All | None |
| A node takes 4 s to open its disk, and gives 503 meanwhile | 163, of the files that restart one | None |
| A new mirror also holds one earlier version | Two of reruns, with up to 11 versions each | None |
| The date is a day earlier, or 3 hours, 3 days or 400 days later | Those that carry on from each release's data | None |

**A wrong guess.** With 32 tests at once on four cores that had other work, two failed. One had met a node's 503 for a slow start, and we made the tests wait for each node's disk. But readers try again until their timeout, so it had taken a stall of 30 s, as the other had. The third row passes without that wait, and it was dropped.

**Reading found what repeats hadn't.** The lab lands a stage with an `--id` or with a state folder, at random. CI had failed on the first kind, and [its fix](bugs/lab-takes-a-retrys-right-refusal-for-a-fault.md) left the second.

**One that the hunt missed.** `TestAStopLeavesNoDoubtOfWhatWasDownloaded` failed in a model's run of its package, and then in 3 of 123 runs on busy cores. It stopped the redirector as soon as it had an answer. A stop that overtakes the end of the visit's change rightly leaves no mark of a whole log.
The test now lets simulated time pass first, and asks the same. It passed 132 runs beside those.
