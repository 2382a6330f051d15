# Are the changed tests as strict as before?

A model that wrote none of the changes read every test, script, model and judge that has lost or changed a line since 0.6.0. Tests that only gained lines aren't listed.

## Changed for 0.7.0
| Test | Change | Verdict |
|---|---|---|
| `base_copy`, `real_trees`, `undone`, `stagedtree_test`, `recoverflags_test`, five tests of `publish`, `stageguards_test`'s copy by hash | A step that the product now refuses gets `--allow-undo`, `--allow-rebuilt` or `--allow-staged` | As strict: the results are still checked, and each refusal has a test |
| `reused_id`, `recover_ids_test`, `repeat_test`, `token`, `TestAStagedFileThatTheHeadHadAlreadyIsNotLost`, `TestALateCopyOfACall…`, the tables of `recovery/plan` | They expect a new refusal or question, and then the old result | As strict |
| `whole_sets` | It removed the tree's token before the step, and gave `--overwrite` | **Weaker:** neither old command was run. Both are again, and must be refused. |
| `TestARecoveredIDDoesNotLandWithOtherBytes` | `--allow-rebuilt` | **Weaker:** the plain rerun was gone. It must now exit 10. |
| `TestARecoveryKeepsTheIDsOfAStageThatHasLanded` | A rerun prints its revision, and is no longer refused | **Weaker:** only the refusal showed that nothing was staged again. The stage is now read. |
| Comparisons of trees in `e2e`; `tar_recipe`; pacman's `setup` | They leave out the token, or do what the manual now says | As strict. Three other tests check that no token is published. |
| `TestTakedownsAgainstModel` | It excuses an object that a fault took from a version that isn't offered | The old test was wrong. As strict for every version that can be read. |
| `TestStagesAgainstAModel` | It adds revisions up in the new way | As strict, with the same seeds. It copies the product's rules closely, so `TestAStageIsASlowPublish` is the independent check. |
| `TestLandingAStageIsLikePublishingItsRevisionsInTurn` | Overwriting additions give a base | As strict. Without a base, a deletion now means something else. |
| `TestALargeStageIsReadBackAheadOfItsLanding`, the copy of a backup, the frozen servers of `session` | Rewritten | Stricter |
| `TestATreeIsReusedOnlyAfterItsGraceAndItsHolds` | It compares the inode of a subfolder | As strict |
| `TestReadersBehindAProxyMakeWayBriefly` | Deleted | Its code went too |
| `TestALargeRestoreOfATakenDownFileSaysSo` | Deep additions replaced its 3,000 deletions | **Weaker:** the old workload was gone. It has both. |
| The five tests of `publish`'s questions about a recovery | Moved to `control` as one table | **Weaker:** a slow server answered in 0.9 s, not 1.9, and one that answers after a silence had no test. Both are back. |
| `TestWithTheOriginDownARebootedMirrorBelievesNoPeer` | A peer no longer ends the doubt | **Weaker:** it didn't ask for `/latest` meanwhile. It now wants 503. |
| The sole voter's tests in `e2e` and `consensus/replica`; `TestThreeMirrorsInFourMustAnswer…` | Mirrors can no longer vouch | As strict. The deleted test's code went too. |
| Tests of confirming a leader, in `control` and `origin` | They want a strict majority, and no version where they wanted no acknowledgement | Stricter |
| The drills' reruns, `TestRevokeSaysWhetherAMirrorHasHeard`, the build farm's page, downloaders, old publishers | They expect the new refusal or result | As strict |
| Two tests of known limits; `TestOnlyASmallArchiveIsSearchedInside`; the carried disk | They no longer accept the limit | Stricter |
| `revert_run` | A rerun with another command exits 10 | As strict: the same command still exits 0, and isn't run |
| The fault runner's publishers | After a recovery without the whole log, one that is told that its outcome is unknown goes on with an `--id` | As strict, now that `LogSurvives` ends the excuse in `survivors`, the only drill that is sure of its whole log. There the refusal fails as a stall. In the others it is right, though the lab doesn't check that this very request was missing from the log. |
| `TestStagesAgainstAModel`, in 21e3c599 | It expects a split landing's new conflict | As strict: the conflict is demanded, in that case alone |
| The judge, in 4759839f | Read by a second model | Stricter |
| `TestASmallStageOvertakesALargeOne` | It adds a second revision, and allows 30 MB for both, where the first had 20 | Was weaker: the first could come after nearly all of the large stage. Its 20 MB are checked again. |
| `TestARestoredMirrorBelievesNoServerThatIsBehindToo` | The mirror with one sound source also names one in doubt. A quorum's case is new. | Was slightly weaker: a lone sound source was no longer tried. That line is back. Every 503 is still wanted. |
| `TestAContainerWithTheHostsSharedMemoryRestartsBesideADeadNode` | The host's `/dev/shm` is in memory, and no longer a folder of the test | The old setup was wrong, since a mark counts only in memory. The steps and checks are the same. |
| `TestAMajorityThatMissesAVoter…`; `TestAMirrorWithRoomForTwoVersionsBecomesCurrent` | Shared functions; it runs in parallel | As strict, with the same times and seeds |
| Tests of `backup`, `mirror`, `session`, `store/index` and `workcopy` | New signatures | No assertion changed |

## Changed after 49ef79fd
Another model, which wrote none of these changes either, read them in the same way.

| Test | Change | Verdict |
|---|---|---|
| Skips in many packages; `.ci/run`; `.golangci.yml` | A missing tool fails on a complete host, where the drills now run too | Stricter there. On a host without FUSE, TUN, loop devices or namespaces, a missing program in `e2e` now skips, where it failed. |
| `TestTheReportIsPendingUntilAnAbandonedUploadIsErased` | It asks for a report within 2 s, since a minute's now outwaits the upload | **Slightly weaker:** its limit of 5 s was gone, and is back. The minute's report has its own test. |
| `TestKnownStampsComeBackOnceTheClocksAreRight` | The nodes restart. A leap while they run has a new test. | **Weaker:** that test never put the clocks right again. It does now. |
| `TestANewExportDatesNothingBeforeARecovery` | No longer an expected failure, and it wants the exact time | **Weaker in one way:** it no longer exported the recovery's own version. That is back, as a test of its own. |
| `TestABackupsLogIsNoEvidenceThatAnEntryWasCommitted`, `TestWhichVersionsAreKept` | An entry that only one log of two has loses its number | The old rows were wrong, since either folder may be a snapshot. As strict: new rows want the number kept where both have it, and for a sole voter. |
| `TestAVouchWaitsOnlyIfTheFolderLastRanOnAnotherMachine` | Replaced by the test of a clone, which wants the wait after any new boot | Stricter. The machine's name, which its other half changed, is no longer stored. |
| `TestSlowReadersOfTheFleetAreFew` | Replaced by one that refuses no reader, and counts their bodies | The old test required the bug. As strict: the time limit beyond the bound on memory is shared with `/mirrors`, and tested there. |
| The expected failures of a full follower, a contained file, a staged index, a late tag and NAT | Now ordinary tests | Stricter |
| Those of a rebooted mirror, a shared key and an encoded secret | They show what remains | Stricter: each part that was fixed has an ordinary test |
| The probes of `serve`; `TestALeaderOn060IsSentNoFieldThatItRefuses` | Moved | As strict, with one more probe |
| The consensus simulator's node | It gives its uptime, and voids a mark when told to | As strict, with the same checks and seeds. A voided mark is excused from proving its node, as a lapsed one was. |
| `TestNodesJoinPastAnObjectThatNobodyHas` | No longer an expected failure. Nodes are added while the head is damaged. | **Weaker in one way:** none joined after the version was superseded. That is back, as a test of its own. |
| The lab's editors | They give `--allow-undo` for any content that the path has held | **Slightly weaker:** only content that a checkout replaced needs it. `edit_back` now tries the other kind with no flag, though not under faults. |
| The drills' operator | It gives up a version that "a server has" only heard of | As strict about losses: only above the version that must survive, as with `--up-to`, and the judge is unchanged. It no longer notices that the advised `--up-to` was too high. |
| The lab's builders | One that is told that its outcome is unknown goes on with an `--id` | As strict as the publishers above, with the same conditions |
| The downloaders; `TestAConfinedClientKeepsItsProxy`; helpers and literals in six packages | A Metalink's new name, a stubbed lookup, new signatures | No assertion changed |

## New tests that nobody had seen fail
The fixes of reruns, working copies and large publishes came with 10 scripts and 12 Go tests. Each was run on the code of 0.6.0, less the flags and fields that it lacks. All 22 fail there, each on the behaviour that it names.

## Loosened before 0.6.0
| Test | Now |
|---|---|
| The judge excused any absence under a deletion that spanned a recovery | **Restored.** A signed root must name the deletion, unless one in between was seen by nobody. From then on the file must stay absent. |
| The judge excused a mirror's 409 for any version that was ever tagged | **Restored.** While the tag lasts, 409 is right, as it sends the reader on. The excuse now ends 10 s after the deletion, except in drills, where a recovery may lose that. |
| `TestASourceKeepsTheTimeoutThatItWasSetUpWith`: a freeze of 3.5 s, not 5 | **Restored,** at 9 s. Named servers are now asked until the timeout, so it races nothing. |
| The CDN's test merged simultaneous requests | **Restored** for apt, dnf and pacman. The client does ask twice for a late chunk, on purpose. Its test leaves those out of the first download, and a test on the simulated clock allows no other repeat. |
| The simulated fleet settled for 5 changes, not 2 | **Restored.** It passes. |
| The recovery's model drew 1,000 histories, not 1,500 | **Restored.** Seed 1042 then showed [a fault](bugs/second-recovery-drops-renumbered-ids.md), which is fixed. |
| The store's fault model expected a chunk list to take its chunks along | **Restored.** It hid [a fault](bugs/takedown-beside-rot-frees-a-subtree.md), which is fixed. |
| `TestStagesAgainstAModel` gave a full disk room while its node stopped | **Restored,** now that a store closes on a full disk |
| The package managers' tests gave 3 minutes, so none updated with the default of 3 s | **Mostly restored.** `TestASourceUpdatesWithinTheDefaultTimeout` has several tries, so a hook that is always slow fails, and one that is sometimes slow passes. |
| Five commands in `e2e` are run again if nothing answered | **Mostly restored.** On the simulated clock, a rebooted, copied, wiped or unfounded origin must give its reason at each of 20 tries, as a suspended key already did at its first. `--when-spread` has no such test. |
| CI skipped tests whose tools it didn't install | **Restored,** but for dnf 5 and Wget2 (Debian 12's 1.99 lacks the recipe's options). It also lacked `xfsprogs`, `zip`, `pigz` and `libdeflate-tools`. A skip for want of a program, root, FUSE or namespaces now fails there, and the linter allows only listed others.
| An unchecked clock ended keys after 10 s, and the test passed even if the wrong node never led | **Fixed:** such a leader proposes nothing, and the test now wants that node to lead. `TestALeaderThatReadsNoOtherClockEndsNoKey` has a minute's silence. |
| The fault runner's last audit asks for 16 files at a time, not one | **Not restored.** It checks the same bytes, and each request has 3 s for its headers, but a server that is slow throughout can pass. One at a time failed on busy machines. |
| With far nodes, publishes may wait over 5 s after a failover, and CI has no such run | **Open.** |

The store's fault and takedown models then passed 3,000 cases each, and the recovery's 4,000 histories.

## Read last
A model that had written none of them read a606cb91, c398a742, aaa5f08e and the drill's change in 4ab2ec0a. Each is stricter than before.

## Changed after d3b518e9
A model that wrote none of these changes read them in the same way.

| Test | Change | Verdict |
|---|---|---|
| The two tests of rot, in 72012aeb | They wait for the sound node to have the version | The old ones were wrong, since they could rot every copy. As strict, with the same times and checks. |
| The drill `unsaved`, in b4841139 | It cuts the power once a mirror refuses the file in its latest version, not in the one that added it | The old one was wrong, since a mirror may skip that version. As strict, with the same limit, last check and judge. |
| `TestANodeJoinsPastADamagedRecord` | No longer an expected failure, but it has one node where it had three | **Weaker in one way.** The three are back, as a test of their own, which passes. |
| `TestStagesAgainstAModel`, `TestAStageIsASlowPublish` | They have the new rules for take-outs and reverts | As strict, with the same seeds: each new conflict is demanded. The second now shares one rule with the product. |
| `TestOriginIsLeftAlone`, `TestStaleHeartbeatGoesElsewhereThenWarns` | A new client asks the origin for its head | As strict: the counts are still exact. That request is a fix's cost. |
| `TestFoldersThatAreRefused` | It reads the new export, not the adopted path | The old one required the bug. As strict: a new test wants that path left alone. |
| `TestKnownAnUnknownPieceIsWithheldDuringARecount` | An ordinary test now, with no fix | The old one was wrong, since it left out the server's check that an object is public. As strict: a new expected failure shows the real leak. |
| `TestUnknownIDsAreRefusedForAWeek…`, `TestABackupThatHasLostItsCatalog…`, `TestWhatEachReasonAllows` | They want a week from the first command, the newest root, and no rotation while cut off | Stricter |
| The expected failures of two recoveries and of a new client | Ordinary tests now. The second has a new one for what remains. | Stricter |
| Tests of a power cut beside a full node, and `refill_flat` | They went with their fixes, which were undone | As before: each bug has an expected failure |
| `TestATakedownTakesBackMappedPages`, `TestWhatAMirrorSavedCanBePublished…` | More cases, and another process maps the file | Stricter |
| `named_superseded_primary` | The respin sends the old list too | **Weaker in one way:** none left it out. That is back, as `named_primary_left_in_stage`, which passes. |
| `takedown`, in bbbe83ab | A taken-down `Release` is replaced by a fresh one, not by one dated a day after it. An older one must be refused. | **Weaker, and not restored:** the old step now fails, which is [a fix's cost](bugs/newer-release-refused-after-a-takedown.md) with an expected failure. The new step raced the clock, so this reader dated it a minute ahead, and added an expected failure for the race. |
| The lab's slow disk; helpers in `e2e`, `mount`, `origin`, `origin/disk`, `publish` and `serve` | Shared functions, new fields, a disk with room | No assertion changed |

A model that hadn't written it read 97fe61ca. It dates the fresh `Release` in `takedown.txt` a minute ahead, and so no longer meets the race with a stamp that is ahead. That refusal is real, and has its own test that is expected to fail.
