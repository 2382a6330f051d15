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
