# Are the changed tests as strict as before?

A model that wrote none of the changes read every test, script and lab file that lost or changed a line between `75e567d0` and `fcdbdd5c`. Tests that only gained lines aren't listed.

## Weaker, and restored

| Test | What had gone | Now |
|---|---|---|
| `TestTheRecordKeepsManyPathsIfDisksFillAtOnce` | Three nodes that first catch up replaced the one whose disk fills at once | The old case is back, as `TestALoneNodeKeeps…` |
| `indexfile/lookup_test.go`, `named_superseded_primary`, `commit/named_test.go` | Every replaced package also changed its size, so nothing showed that the origin compares SHA-256 | `TestAPackageWithOtherBytesOfTheSameSizeIsFound`, for four formats |
| `TestARedirectorRefusesAResumeWhileTheChangeIsSpreading` | With no pattern declared, every resume is refused, so it couldn't fail | It declares one, and wants the write-once file to resume |
| `TestATakedownCountsAsSoonAsTheOriginHasIt` | Its three timings, and the limit of 2 s for other files | Both are back |
| `TestExpiredVersionsStopNoResumeWhileTheOriginIsDown` | Deleted | Back, for a write-once path and across a restart |
| `TestKnownAKeylessMirror…` | The mirror that had a key before its reboot | Back beside the new one |
| `TestARunThatTrustsItsDiskTakesThePledge…` | Deleted with pledges | `TestASnapshotFromBeforeARunThatTrustedItsDiskIsCaught` |
| The late takedowns of a staged file and of chunks | They give an order with no warrant, so the command's own order wasn't tried | Both kinds are |
| `TestAPublishWhoseLeaderPausesAsksItWhileItWaits` | It stages, so a plain publish wasn't timed | That has the old upper limit again. A first try at 4 s failed 4 runs of 10, at 4.5 s, so it sometimes still waits; that was not traced. |

All of these pass on the unchanged product.

## Weaker, because the product promises less

| Test | Change |
|---|---|
| `TestAMajorityThatMissesAVoter…`, `TestAMajorityThatIsCutOff…` | Publishing must stop only in a fleet of ten or more. In a smaller one the versions return as a stage, which `returned_test.go` and [the recorded runs](promises.md#080) check. |
| `TestKnownASilentNodeDelaysNoPublish` | Its case, a minute's absence with no mirror, is now at the edge of a wait that the new test demands at 70 s. |
| `TestTheIndexerFollows…` | After a deletion with `--allow-missing` in mid-run, the landing is no longer refused, and its index names the missing package. The test now wants the next run to mend that. |
| `named_package_taken_out`, `TestIndexDatesAdvance` | A list must give a size or a hash to be held to it, and a dated file counts only where apt would read it. |
| The three tests of refills | They are refused only without `--prune`. |
| `TestKnownABadSector…` | The takedown finishes only with `--give-up-unreadable`. |
| `rerun`, `TestACopysIDDoesNotStandFor…`, `TestAnInterruptedMovesID…` | Inverted: the job gets its first version. |
| `wantResumesJudged`, the redirector's tests of remembered changes | A file resumes only if it is declared write-once. |
| Four tests of programs before 0.7.0 | Deleted with their code |
| The tests of pledges | Their code went too. A restored disk is now caught only if a witness remembers. |

## As strict

| Tests | Change |
|---|---|
| Scripts, `e2e`, `publish` and the lab | They set `SLIPWAY_PRUNE`, and so reach the same guards. `prune` has the default. |
| Take-outs in scripts, `e2e`, the stage model and the lab | `stage remove`, with the same results, seeds and judge |
| `recover` in `e2e` and the drills | `--watch 0`, which leaves the old nodes as free as 0.7.0 did. `leaveBehind` cuts both ways for the same reason. |
| `rescue_test.go` | Each scenario is in `returned_test.go`, and lands its stage |
| `embargo_queue`, the `Known` tests of embargoes, indexes, dates, exports, forgeries and wget | Ordinary tests with the same steps, most with more checks |
| Two tests of a rebooted mirror | Every witness forgets it first. The 503 is still wanted. |
| `TestAnEmptyFolderThatIsDeletedAfterAPowerCut…` | The power cut keeps the announcement, which is now synced first |
| `TestCarryOnFromEarlierReleases` | It removes the record of the folder's place, and skips no check |
| Fixtures of `serve`, `mirror`, `tags`, the promotion script and apt's pins | Names that end in `.deb`, a `Size`, or `--allow-missing` |
| The mirror that dies in `e2e` | It spares a redirector's samples. Its tests count the death, or want the resume. |
| `TestAForgottenRequestIsRefused`, `TestKnownNoNewID…` | An old name gets its outcome, and a full filter refuses nothing |
| The tests of patches, offers and upgrades | They gain zstd, flood with offers in place of hints, and start from 0.7.0 |
| Two tests of a visit whose version goes | Stricter: they want 410, where they had accepted a mixed update |

## Changed by the reader

Nobody else has read this change. With `--stages`, four drills failed for seed 8101 because the lab's operator didn't follow the manual. Three failed in the same way on 0.7.0, and the fourth was stopped there after ten minutes.

| Drill | Refusal | Change |
|---|---|---|
| `backup-alone`, `left-behind` | `recover` asks for `--without tagged-versions` | The operator gives it, unless the whole log survives. The judge still asks for every tag that had to survive. |
| `unlisted`, `survivors` | `revoke` and `takedown` exit 6 while every listed mirror is cut off | That warning is accepted there alone. The checks after the recovery are the same. |

## The second reading

Another model, which wrote none of the changes, read those from `4fc38d72` on. [The third reading](#the-third-reading) has what became of the first three rows.

| Weaker | Change |
|---|---|
| `fleetsim`: a starved fleet, most relays turning bad, a link that has slowed | Their text is unchanged, but they run without shreds, and the origin now pushes those. So their limits of 8 copies, 6.5 copies and 1.1 times the bytes no longer hold the product. Their twins in `shreds_test.go` give up to 13, 11.1 and 1.13, and are [known bugs](bugs/push-in-trouble-costs-copies.md) with ceilings. The product got worse, so no test could mend this. |
| `fleetsim`: a frozen origin node | Its twin with shreds lets the origin send 27% more, for parity, and allows less time. |
| `TestOneGoodFeederIsEnough`, `TestHoldersDivideTheShares…`, `TestMostSlotsStayPut…` | New tests whose bounds were loosened to fit the code: from 50 to 200 ms, from 50 to 100 ms, and from 0.8 to 0.75 of the slots, where one holder gives 0.78. No document promises the tighter figures. |
| The dying mirror's two rows for apt | Neither has default settings together with free timing, in which apt can hang by itself. Both still catch the redirector's fault: with `97ec53bc` taken out, the row with held requests hung in 2 runs of 6, and the one with no delay failed in 6 of 11. With it, each passed 5 of 5. |

| As strict | Change |
|---|---|
| The drills' operator (`4fc38d72`) | It gives up a mirror only if the refusal names just one, which the script took away or made lie. |
| The lanes' tests (`35853413`), a publish at a paused leader | Stricter: no plain resend, and 3.5 s in eight rounds where 4.7 s was allowed once |
| `mirror/push_test.go` | The same limits, once with shreds and once without |
| A leader on 0.6.0 (`59c42145`) | Its test went with the code. A publish in doubt must now stay in doubt. |
| `TestALeaderIsNotAskedAgain…` | It allows no first question where it wanted one, and still wants the later one. |
| `dfd34e63` | It changes no test. |

The redirector's own parser of plain GETs was read beside net/http, and no wrong answer was found. It differs in sniffing no `Content-Type`, in sending a short body of no stated length in chunks, and in not saying `Connection: close` during a stop.

## The third reading

A third model, which wrote none of the changes, read these, and tried most of them on a product with a planted fault.

| Weaker | Change |
|---|---|
| `fleetsim`: a routine change, a frozen origin node, most relays turning bad | All of `fleetsim` pushes again, with its first seeds. When pushed, these three let a mirror receive 1.2 times the bytes, not 1.15, and the first two let the origin send 4 copies, not 3.5. They give 1.19 and 3.84, which is the price of parity. The first two must be quicker in return: 1.5 s, not 2 or 2.5. Their rows without shreds keep the first limits. |
| `TestHoldersDivideTheShares…`, `TestMostSlotsStayPut…` | Nearer their first bounds, but not at them: 65 ms for 50, and 0.8 of the slots only on average. |
| `TestAMirrorWhosePushesKeepStalling…` | Its push is now allowed to finish, so that row waits 2.2 s, not 2. A new row at half the rate keeps 2 s. Both fail if the rest begins after one stall, or after nine. |
| The ration "at one node of three" | The product changed: a starved fleet's second copy comes within 7 minutes, not 5. The counts are still exact. |
| The dying mirror's two rows for apt | As the second reading says, none has default settings with free timing, where apt 2.6 can hang by itself. For what a server decides they are as strict. With every probe trusted for 200 ms again, the row with held requests hung in 4 runs of 6, and the one with no delay failed in 5 of 6. Unchanged, each passed 12 of 12. |

| As strict | Change |
|---|---|
| `TestAStoredOrderThatErasesNothingIsReplaced` | It waits for the audit log's two objects, and still wants exact counts. It fails if the order isn't replaced, and if the store keeps one chunk. Three other faults, planted in the purge and its counts, passed, probably since a recount and the collector free the same objects. Unchanged, it passed 15 of 15. |
| `fleetsim`: a starved fleet, a link that has slowed, stuck relays | Their first limits hold the pushing product again. The starved fleet takes 4.0 to 7.5 copies, against 8. |
| `TestOneGoodFeederIsEnough` | Back at 50 ms |
| `TestARerunThatQueuesBehindItsRevertDoesNotUndoIt` | It no longer runs beside other tests. Its steps and limits are the same, and its own publishers make the contention. This row was only read. |
| The tests of the plain push (`ae21190f`) | They went with its code. `TestNoBundleHasAFileThatIsTakenDown` has the takedown. None has a version with an object that is forced to be private, as the old one did, but `TestNothingIsPushedOfADryRunOrAStage` and `TestAPublishThatDoesNotLandDisclosesNothing` have the real private files. This row was only read. |
| `TestAPushThatStallsIsSoonLeftToTheSync` | A sleep of 1 ms a write makes the lanes take turns. Without it 2 runs of 60 failed, both because no object came before the freeze, and both within the time limit. |
