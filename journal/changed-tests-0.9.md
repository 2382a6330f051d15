# Are the changed tests as strict as before?

A model that wrote none of these five changes compared each with 0.8.0's test. They were those that earlier readers had left open.

| Test | Verdict |
|---|---|
| `indexguard`'s `TestWorkFollowsTheChange` | It was weaker: the first edit of a list might load 80,000 nodes, not 100. The product has been mended, and the limit is 100 again. Its list now lies in `source/`, so one directly in a suite's folder, which costs about 200 more, is not counted. |
| `FuzzNewReader` | It no longer compares files with a filter. Both readers used to refuse those, and now one undoes them, so there is nothing to compare. `TestEachFilterIsUndone` checks them against `xz`, but no damaged one is fuzzed for its text. Other files are held to the same rule. |
| `TestAPublishWhoseLeaderPausesAsksItWhileItWaits` | As strict: the same limits, for the change that must still wait. An addition to a stage is no longer timed there. |
| `TestOneRefreshThroughTheServiceGetsOneVersion` | Stricter about mixing, with two programs and a poller. Looser about freshness, by design: a source that is asked for alone may keep its version for `longestRefresh`, and not for 10 s. That bound is checked from both sides. |
| `still_public.txt` | Stricter. It wants a second warning, which is true, and names both paths. |

## With the work on speed

The same model read every test that lost or changed a line after `cb1405f5`, but for [its own changes](steady-tests.md#the-hunt-before-090). Those that aren't listed only follow a new signature, gain checks, or were expected to fail and now must pass.

| Test | Verdict |
|---|---|
| `TestAMirrorSkipsThePushesThatItsLinkCannotCarry` | New, and **its limit was raised** from 4.5 to 5 s while it was failing. The failures took 6.5 to 6.8 s and had other causes. The first limit is back, and held in 360 runs of 360. |
| `TestOnlyAFarPublisherUploadsOverLanes` | Follows the design: a staged upload must now use lanes, where it mustn't. A new test bounds a farm's. |
| `TestAHolderTakesItsShareFromTheNearestNodesThatPush` | Replaced, as a holder now has lanes at every node. `receive`'s tests check which node sends. |
| `TestAVisitMovesWhenNobodyCanTell` | Follows the design: the move comes at the next command's first entry point. Its other steps are the same. |
| `slowConn`, `clientThrough` | A closing record of 24 bytes no longer waits, and idle connections are as in the product. No limit changed. |
| `TestACacheThatHidesARangeFromTheRedirectorSplicesNothing` | Was expected to fail. It repeats the resume that must succeed until it does, so it wouldn't notice one that is sometimes refused. The check for a splice isn't repeated. |

## The tests that 0.8.0 had loosened

| Test | What became of it |
|---|---|
| `TestAStoredOrderThatErasesNothingIsReplaced`, which passed with three faults planted in the purge | It checks a stored order, and the store's own tests check the purge. Five faults were planted in `erase.go`: no purge, none of a file that arrives again, no search of dead space, no recount, and no purge of patches. Those tests caught each. |
| `TestAMirrorThatFallsSilent…`, which no longer holds an election to 2.5 s | Unchanged. The election that failed it had three rounds of votes, which random timeouts allow, so that limit can only be flaky. The promised 5 s is held there and by the judge. |
| The dying mirror's rows for apt | They avoid apt's own race, which no server can prevent. `setup` and the guide now set `Retries::Delay`, which is one row's setting. |
| The judge's 5 s, less hiccups | Unchanged: it reports each excused stall. Far nodes still miss the limit at times, which is a known issue. |

## The cures of flakes

Another model read those of [the hunt](steady-tests.md#the-hunt-before-090), and one that nobody had listed. None is weaker.

| Test | Verdict |
|---|---|
| `TestAMirrorThatCannotFetchALostPack…` | As strict. Its new wait takes no simulated time. |
| `TestAStarvedHolderGivesUp…` | Stricter: 12 s, not 20, at the same rates. The test that shares its helper has the same limits. |
| `TestTheCacheYieldsToTheRestOfTheHeap…` | As strict. Only its baseline changed, and can only be lower. |
| `TestDnfPassesOverAForgedIndex` | As strict. It could have passed by never asking the forger, so that was logged: both dnfs took the forged index in 5 runs of 5. |
| `TestACacheFetchesAnUnchangedPackageOnce` | The same counts. It no longer shows that `setup` finds a cache that nobody names, which wasn't its subject. |
| `TestARevocationThatNeverLanded…` | The same steps, apart from other tests |
| `TestNoBundleHasAFileThatIsTakenDown` | As strict: it now asks for the push, as the origin does. The bundle has two checks, of the orders and of the store. The test fails with both taken out, but not with the first alone. |

## After `b1f1f9d6`

That model also read every test that lost or changed a line since then. The same kinds are left out as above.

| Test | Verdict |
|---|---|
| `TestAptWithoutTheKeyIsToldOfALostRelease` | **Weaker:** one body was no longer compared, another only in part, and the suite with an abandoned `Release` had gone. All three are back. |
| The judge's `repeatsReverted`, and the lab's `insist` | [Rightly looser](bugs/new-deletion-is-taken-for-a-reverted-one.md): the refusal is the manual's, and the wait still counts. It had **one gap**. A revert lists no files, so it equalled any other revert, and such a refusal of it was excused. That is closed, with a row. The rule doesn't compare keys, or the version that the message names. |
| The lab takes 302 for success | No weaker: only the redirectors' readers stop at a redirect. `Refused` is only for jobs' keys, and is judged both ways. |
| The cases `second-apt-source-freezes-first` and `unpinned-keeps-dropped-inrelease` | As strict. Each gains one `.slipwaypartial` for packages that it never had, and passes. The second still shows its fault on 0.4.0. Unchanged, it can't set up, so a user with such an archive needs the same step. |
| `TestHeartbeatsEndTheDoubt…` | Follows the design: it takes two heartbeats, not one. It is stricter about the first, and has a slow clock. |
| `TestAPeerThatKeepsFailingIsReplacedAsAWitness` | Follows the design: it has two other peers, in any order, at the same times. `TestAMirrorWhosePeersHaveGone…` has the lone one, which is now replaced after a minute. |
| `TestNodesThatStartInTheFutureDateNoFileThere` | Stricter: 5 s and not an hour, at three offsets. The refusal that it wanted has left the product. |
| `TestOnlyPackagesComeBackFromRetainedVersions` | As exact. The added mirror has the same bytes in another version. |
| `TestEveryFormOfAnIndexCounts` | Two rows had plain text named `.xz`, which is now refused. They pair a plain list with a `.gz`, so no row lands two compressed forms. |
| `TestAnIndexThatCouldBeReadStillCanBe` | Stricter: a database that can't be read is refused |
| `TestAResponseKeepsItsClassToItsLastByte` | As strict, in the class that a request with no pass now has |
| The consensus simulator's `owedProof` | As strict. Its new condition used to be part of `proven`. Two checks were added. |
| `TestASiblingOfARevertedJob…` | **Weaker** than its first form: its Helm chart had become a pacman package. It now has both. |
| Two new tests of stamps, whose simulated waits were cut | As strict: 20 s against a limit of 5, and 140 s against 60 |
| `TestRcloneIsNotToldALength…`, and Wget2's row behind a proxy | They went with the fixes that they tested, which were undone. Neither was in a release. |

Four tests that were expected to fail were replaced by ones that ask for less. None had ever passed.

| Was | Now |
|---|---|
| A bare apt list doesn't land ahead of its pool | It lands, and the `Release` that would lead clients to it is refused |
| Small requests queue for the CPU, each on a new connection | Only a run on one connection does |
| Sockets fit their memory, by arithmetic | A real socket may hold half as much again as its share |
| Wget behind a CDN is never spliced | It is tried until a mirror takes the download. `TestKnownWgetBehindACDNIsSafeWithNoSuchMirror` has the rest. |

Besides what it restored, the reader changed three tests, and nobody has checked those.

| Test | Change |
|---|---|
| `TestABackupsRevisionsKeepTheirIDs` | A backup now has the request's digest, so the rerun of a reverted job gets its old revision, as it does with the log, and not exit 2. The test wants that number, nothing staged, and exit 2 for other files under that id. |
| `TestAPublishWhoseLeaderPauses…`, both | They let the first call's probes end before the fault, in no simulated time. [The limits are the same.](steady-tests.md#the-last-fixes-before-090) |

## The last changes

A further model read these, and found each as strict.

| Test | Verdict |
|---|---|
| `TestARestoredMirrorBelievesNoServerThatIsBehindToo` | Its sites were copies of one disk, so the first to go on with other sources had the rest doubted. Each now has its own. The assertions are the same, and three planted faults were caught. No test now has clones of one disk with other sources, of which the later ones give 503 while the origin is down. |
| `TestABackupsRevisionsKeepTheirIDs` | Its exit 2 for an identical rerun was the bug. It no longer has a backup with no digests. |
| The tests of a paused leader | The same limits, counted once an earlier call's probes have been answered. |
| The simulator's `owedProof` | It exempts only the new state, which another test covers. It and the new check of what readers are shown rely on the product's own `marked` and `mayAnswer`. |

`TestACacheServesTheClientTagsAndTakedowns` failed once: the takedown cut off the download with which it was polling for 451, as it should. The first mending forgave any number of cuts, as a second model pointed out. It now allows one failed request, and the next must get 451.

## Before the release

Another model read what was still unchecked, and each test that changed afterwards.

The case `kept-snapshots-make-each-fix-read-indexes` is as strict with its `.slipwaypartial`. The check of a kept list doesn't look at that file before it reads the list. The ported case still shows the fault on 0.8.0, with 4,040 ms of CPU for a fix, and takes under 10 ms now.

### The four that asked for less

| The first demand | Now |
|---|---|
| A bare apt list doesn't land ahead of its pool | `TestKnownNoDoubtfulListLands` already makes it again, for a flat list. |
| Small requests queue for the CPU, each on a new connection | **Restored,** as `TestKnownARunOfSmallRequestsOnNewConnectionsQueuesForTheCPU`. Its page had said "fixed". |
| Sockets fit their memory | The old sum gave each socket 64 KiB, which is no longer true. **Restored** with the product's ration, as `TestKnownACrowdsSocketsFitTheirMemoryWhenAllAreFull`: 56 MiB against 40. |
| Wget behind a CDN is never spliced | `TestKnownWgetBehindACDNIsSafeWithNoSuchMirror` makes it for the tries that the other test passes over. A mirror that takes over a second to answer its trial counts as none. |

### Fixes that nobody had seen fail

Each part was taken out by itself.

| Taken out | Fails |
|---|---|
| The mirror's refusal of a resume of `/v/N~whole/`; its `no-store`; the trial of each mirror | `TestAProxiedDownloadGoesOnlyToAMirrorThatRefusesItsResume` |
| The mark in the redirector's link | That, and `TestACDNThatHidesARangeFromTheRedirectorSplicesNothing` |
| Each of three follow-ups: a proxy's `keep-alive`, Wget2 behind a proxy, and a recursive Wget2 | `TestWhichWgetIsRedirected` |
| Packed and split files, such as `.img.7z`, count as downloads | `TestTheUsualNamesOfChecksMayDescribeAnotherFile` |

### Are the new limits limits?

A limit that has a fix is a bug. Each that 0.9.0 adds or rewords was compared with its page. The reader built none of the fixes below. Others have since built most of the first and the third.

These have a fix, or their page shows only a cost:

| Limit | The fix |
|---|---|
| [A rerun undoes a revert that only mirrors knew of](bugs/recovery-forgets-which-jobs-were-reverted.md) | The rule that refuses the reverted bytes can refuse the reverted deletion too. With the version gone, any change of those paths could be refused. |
| [apt with no key keeps a lost index](bugs/trusting-apt-keeps-a-lost-index.md) | `InRelease` splits into a `Release` and a `Release.gpg`. A server would then give two files that the version lacks. |
| [A restored mirror goes back, once the origin has forgotten it](bugs/unreached-former-witness-vouches-for-a-restored-disk.md) | Nodes keep retractions on disk. The page's proof is for an origin that can't be asked, and holds there. |
| [A list with no `Release`, ahead of its pool](bugs/list-lands-ahead-of-its-whole-pool.md), and [a first `Release` that lacks architectures](resulting-tree.md#an-index-that-comes-before-its-whole-pool) | Demand a `.slipwaypartial`, as of other lists. Sound pipelines would have to add one. |
| [A key far into a package](bugs/key-in-a-larger-archive-is-published.md) | Search every package, for 15 times the CPU. |
| [A path that changes twice a second dates files ahead](bugs/runaway-stamps-have-no-way-back.md) | Make its publishers wait for the next second. |
| [One key's index holds another's file](bugs/one-keys-index-holds-anothers-file.md) | A grant says which keys form one archive. |

For these the page shows two histories that no rule can tell apart: a stage that lands before an unreachable node is heard; a forgotten embargo; the names of versions that can't be found; names that a retired key uses up;
keyless servers in a takedown's report; a source that is closed throughout; a shared visit; the wait beside a silent node; the 503 after a boot in an outage; rclone's ranges; clocks that are all ahead; and a sibling's identical page.

### Changed since then

| Test | Verdict |
|---|---|
| The judge and [the refusals of retries](bugs/lab-takes-a-retrys-right-refusal-for-a-fault.md) | Rightly looser: each is in the manual, and fails a run without its cause. The first form had **one gap**, the other way: a landing with no `--id` whose stage had grown still failed the run. That is closed. A retry that is told of its first run now counts as acknowledged, so its version is checked too. |
| `TestWhoeverOnlyClaimsToBeAMirrorGetsHalf…` | **Weaker, with the design.** Mirrors with no pass go ahead of readers again, as 0.8.0 promised. So readers' half is now an expected failure, and a mirror with a pass must get 0.42 of the link beside claims, not 0.85. |
| `TestASiblingOfARevertedJob…` | Follows the design. Its `index.html` beside a pacman package was the loss, and is now a row of the test of refusals. It has more kinds of repository. |
| `TestADamagedStageTakesAdditions…` | Was expected to fail, and is stricter. It no longer times publishes beside an addition that is stuck, since none is. |
| The expected failures of uv, `rclone copyto`, the rpm copy, a deletion's rerun, a later file behind a symlink, and a burst's stamp | Each now passes, with its demand or more. uv gets a connection for each command and wget a `Referer`, as the real ones have. Behind a proxy uv is a command behind once. |
| `TestKnownARestoredVisitOfUnchangedFiles…` | Its demand would have mixed a download with its sums after a power cut. The new test wants fresh sums after a clean stop, and old ones after a crash. |
| `TestWhichWgetIsRedirected` | Follows the design, with more rows |
| `TestARecoveryHoldsALargeRevert…` | Stricter. It had made one file and not 101, since `sh` doesn't expand braces. No other script in `e2e` uses them. |
| `TestRandomHistoriesOfPowerCutsBesideStuckNodes` | A third of its rollbacks are now to an empty disk, so the same seeds give other histories. The checks are the same. |
| `TestAnOldMirrorCountsOnlyIf…`, `TestOnlyAMirrorsPassCounts` | The same assertions |
| The tests of signed dnf 5, and `TestACopyOfTwoFoldersHasOneVersion` | They went with fixes that were undone, and were in no release. Each demand is an expected failure again. |
| The judge and [what a recovery couldn't keep](bugs/lab-asks-a-recovery-for-what-nobody-had.md) | Rightly looser. One blind spot is left: an addition that was under way at the loss is excused even if its first run never reached the origin. That is one addition for each stager. |
| The recorder of 0.9.0's log | It only adds entries. No earlier release's record changed. |
| `TestAStopLeavesNoDoubtOfWhatWasDownloaded` | The same assertions. It no longer tries a stop that overtakes a visit's change, which gives old sums as a crash does. |
| `TestAListingFitsTheSumsThatFollowIt`, `TestAJobOfSeveralRclones…` | Were expected to fail, and are wider. rclone now keeps its connection, as the real one does. The first demand stays an expected failure behind a proxy. |
| `restoreAfter` | The same check, passed to a function |
