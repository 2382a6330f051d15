# The scheduler's rules

This is the scheduler of 0.5.0. Its rules for offers, probes, arcs and peers [have since gone](holders.md).

Of 16 rules of the relay tree that were switched off one at a time, no test noticed 8. So each rule of package `schedule` now has a test, and
each was switched off to prove it. A second run asked what the rule is worth to a [simulated fleet](../docs/internals/lab.md#the-simulator).

    journal/experiments/scheduler-rules/switch-off tests
    journal/experiments/scheduler-rules/switch-off simulate

## What the tests and the simulator found

| Fault | How it showed | Change | Gain |
|---|---|---|---|
| A peer could offer again what it had just said that it lacked. Its refusals counted as food. | The fetch never ended | A broken offer isn't believed again | The origin is asked after 3 s |
| A peer that spoiled only parts was never banned | It was asked for whole objects, and sent those right | A raw part is compared with the right object | Banned at the first object, and rested for an hour |
| What had to be asked for again went last in its job | A liar was found only as the job ended | It goes first | Little: see below |
| Once starved, a mirror stayed starved. A near origin took all the work, so no peer could feed it. | Links that freeze for 4 s | A ready peer comes first, outside the share | 4.35 copies became 4.05, both with what TCP sent again |
| A link that had slowed kept requests of the old size, beside their replacements | `slow lone` took 1.12 times the bytes, and the simulator up to 1.41 | They are cancelled | 1.02 and 1.03 at 1 Mbit/s. At 10 Mbit/s it gains nothing: 1.04 and 1.09 |
| Behind nginx's `limit_req` of 20 a second, requests stayed at 42 kB | 10 MB took a mirror 11 s, and a client up to 7.6 | A cramped source is asked for more at once | 1.1 s and 1.6 s |
| Behind `limit_conn 2`, the offers and the watch took both connections | The first change came from the origin | The watch moves to another source | Next to nothing does |
| Each level of a manifest waited behind the 32 MiB of content that was wanted before it | 20 s after a restart, `slow first-copy` still had no survey, and `/status` was 50 MB out | Nodes go first | `/status` is right. The copy ended in 102 s for 107, but on a smaller version, and so missed its ratio: 1.12 |
| A peer could send offers as fast as the link carries | By reading | They are read at 1% of the link | |

What failed:

- **Believing a collapsed rate at once** took the slowed link from 1.05 to 1.03 times the bytes in the simulator. But then peers that all trickle look like a slow
  link before the deficit has reached the origin, and a 2 s transfer took 160.
- **Marking every object as offered when a source holds the version** also marked the origin, which seeds follow. It sent 12 copies. Only the simulator noticed.
- I expected asking again first to halve what a liar costs. It still spoils all that is under way, since each object's parts come from several peers: one
  liar in four makes 10 MB cost 1.5 to 2.2 times the bytes, and up to 0.8 s, once an hour. Fetching only the suspect parts again would save some of that.

One rule changed nothing in any test or in the simulator, and is gone: a sample counted as saturated if a request was late before any rate was known.

Left as they are: a host that allows one connection can't carry offers and objects both. Peers that together send 500 kB/s count as feeding a mirror, however
fast its link. A peer that sends a right object in a form of its own can have honest ones asked for whole objects for two minutes.

## The table

The simulated fleet has 80 mirrors, and one seed. With every rule on, six routine changes have a median of 1.08 s and a p99 of 1.51 s. A mirror has received 1.05 times the
change in 193 requests, and the origin has sent 3.0 copies. With a tenth of the fast mirrors trickling the p99 is 2.01 s, but any change moves that between 1.6 and 3.3.
A long change, of 100 MB, takes 9.3 s, and its requests number 911.

The last column gives what moved with the rule off. "Same" means to the last digit: the simulator has no such case, as it has no clients, caps, liars, disks or
small objects. "Noise" means that it moved no more than any change moves it. Those 34 rules do what their tests say, but have yet to show that users gain.
They are the ones to try deleting on real machines, where CPU time and deep queues count too.

| Rule | A test that fails without it | Without it, in the simulator |
|---|---|---|
| Objects go in parts | `AnObjectWhosePartsDidNotFitIsAskedForWholeAndFirst` and 4 more | median 1.30 s, p99 2.56 s, received 1.16, copies 3.4, requests 47, long 10.2 s, its requests 299 |
| Parts are spread evenly | `ALargeObjectComesFromFarInEvenParts` | noise |
| Small objects go together | `SmallObjectsGoTogether` and 1 more | noise |
| A distant seed spreads its share | `ADistantSeedAsksForItsShareInOneRoundTrip` | noise |
| At most 128 requests | `TheWindowFollowsTheLink` | noise |
| A client starts wide | `AClientStartsWide` | same |
| A pause stops requests | `APauseStopsRequests` | same |
| A hopeless job fails | `AnIdleRequestEndsItsSourcesOthers` and 1 more | same |
| The caller's slowness is no deficit | `TimeInTheCallerIsNotTheSourcesFault` | same |
| The sources' limits saturate a sample | `ASampleLowersTheRateOnlyIfMoreWasToBeHad` and 2 more | noise |
| One late request is released if none is on time | `LateRequestsAreReleasedOneAtATimeWhileTheLinkCouldExplainThem` | noise |
| An outclassed request is released | `AFarRequestGivesWayToANearOfferUnlessItIsNearlyDue` | median 1.23 s, p99 1.99 s |
| Unless it is nearly due | `AFarRequestGivesWayToANearOfferUnlessItIsNearlyDue` | noise |
| A slow source gets longer | `ASlowSourceGetsLongerButNotForEver` | noise |
| But not without limit | `ASlowSourceGetsLongerButNotForEver` | noise |
| Time in the caller isn't counted | `TimeInTheCallerIsNotTheSourcesFault` | same |
| Nor is a wait that was asked for | `ASourceMayTakeTheWaitThatItWasGiven` | same |
| A late request leaves the window | `LateRequestsAreReleasedOneAtATimeWhileTheLinkCouldExplainThem` and 7 more | median 1.23 s, trickling 20.7 s |
| It gets the link's queue before release | `LateRequestsAreReleasedOneAtATimeWhileTheLinkCouldExplainThem` | received 1.10, requests 209 |
| A request that is finishing is left alone | `ARequestThatIsFinishingIsLeftAlone` | noise |
| Lateness lowers a source's limit | `ASourcesLimitRisesWhenPromptAndFallsWhenLate` | median 1.18 s, received 1.09 |
| Lateness halves its requests | `RequestsShrinkWhenLate` | noise |
| A silent source is passed over | `ASilentSourceIsPassedOver` | noise |
| A crawling source isn't asked twice | `ACrawlingSourceIsNotAskedTwiceForOneObject` | noise |
| The loser is cancelled | `WhatIsLateIsAskedOfAnotherAndTheLoserIsCancelled` | noise |
| So is what was replaced, on a link that has slowed | `ALinkThatHasSlowedDropsTheRequestsThatWereReplaced` | not run |
| An idle request is cancelled | `AnIdleRequestEndsItsSourcesOthers` | same |
| So are those to a source given up on | `AnIdleRequestEndsItsSourcesOthers` | same |
| Only an idle link raises a round trip | `OnlyAnIdleLinkRaisesARoundTrip` | requests 211, its requests 1036 |
| A loser counts as slow | `WhatIsLateIsAskedOfAnotherAndTheLoserIsCancelled` | noise |
| A peer that lacks its offers is passed over | `APeerThatLacksWhatItOfferedIsPassedOverAndNotBelievedAgain` | noise |
| A peer that a probe finds is asked for all | `AProbeFindsAPeerThatHoldsWhatItNeverOffered` | noise |
| Requests grow | `RequestsGrowToAShareOfTheWindowAndOfWhatIsLeft` and 2 more | its requests 1155 |
| A source's limit rises | `ASourcesLimitRisesWhenPromptAndFallsWhenLate` | p99 1.67 s, requests 180, long 9.7 s, its requests 759 |
| A refusal beside other requests is a cap | `ARefusalBesideOtherRequestsIsACap` and 1 more | same |
| A lone refusal is a pause | `ALoneRefusalIsAPauseAndManyAreAFailure` | same |
| Six in a row are a failure | `ALoneRefusalIsAPauseAndManyAreAFailure` | same |
| One outage is one strike | `AJobSitsThroughOneOutageAndNotTwo` | same |
| A server without parts is asked for wholes | `AServerWithoutPartsIsAskedForWholeObjectsThatNobodyElseIsSending` | same |
| A liar is banned | `ALiarIsBannedEvenIfItLeavesAndReturns` | same |
| Standbys wait their turn | `AStandbyWaitsItsTurn` | same |
| Backoff doubles | `BackoffDoublesAndIsShortForTheOrigin` | same |
| The origin's backoff is short | `BackoffDoublesAndIsShortForTheOrigin` | same |
| A dropped source keeps its record | `ALiarIsBannedEvenIfItLeavesAndReturns` | same |
| Slowness is forgotten | `SlownessIsForgotten` | noise |
| Requests shrink after a rest | `RequestsShrinkAfterARest` | p99 1.66 s |
| Near sources get larger requests | `ANearSourceIsAskedForMoreUnlessTheLinkIsSlow` | median 1.01 s, requests 256, its requests 1433 |
| But not on a slow link | `ANearSourceIsAskedForMoreUnlessTheLinkIsSlow` and 1 more | noise |
| Growth stops at a share of the window | `RequestsGrowToAShareOfTheWindowAndOfWhatIsLeft` | its requests 785 |
| And of what is left | `RequestsGrowToAShareOfTheWindowAndOfWhatIsLeft` and 1 more | noise |
| A cramped source gets larger ones | `ACrampedSourceIsAskedForMoreAtOnce` | not run |
| A much slower source waits | `AMuchSlowerSourceIsUsedOnlyWhileMuchIsLeft` and 1 more | noise |
| Unless much is left | `AMuchSlowerSourceIsUsedOnlyWhileMuchIsLeft` | noise |
| Work is spread among equals | `WorkIsSpreadAmongEquals` | noise |
| Peers are probed | `AProbeFindsAPeerThatHoldsWhatItNeverOffered` | noise |
| A job's first request may pass a limit | `ANewJobDoesNotWaitForAnothersRequests` | noise |
| No whole is asked for beside its parts | `AServerWithoutPartsIsAskedForWholeObjectsThatNobodyElseIsSending` | same |
| A ready peer comes before a widened share | `AStarvedMirrorStillPrefersAReadyPeer` | same |
| The window bounds requests | `TheWindowFollowsTheLink` and 3 more | requests 207, long 9.8 s, its requests 1127 |
| But always allows two | `LateRequestsAreReleasedOneAtATimeWhileTheLinkCouldExplainThem` and 1 more | same |
| And a least rate | `TinyRepliesDoNotCloseTheWindow` | same |
| The gain rises | `TheWindowWidensUntilEveryReplyQueues` | noise |
| The gain falls at a queue | `TheWindowWidensUntilEveryReplyQueues` | long 9.8 s, its requests 1139 |
| Only if every recent reply met one | `TheWindowWidensUntilEveryReplyQueues` | noise |
| An unsaturated sample can't lower the rate | `ASampleLowersTheRateOnlyIfMoreWasToBeHad` | noise |
| A slow link's samples are long | `ABurstOnASlowLinkIsNotItsRate` | noise |
| The download limit bounds the rate | `TheDownloadLimitNarrowsTheWindow` | same |
| A seed asks the origin for its share | `ASeedAsksTheOriginOnlyForItsShare` and 2 more | median 3.76 s, p99 6.54 s, received 1.09, copies 10.5, requests 284, trickling 13.4 s, long 21.6 s, its requests 1451 |
| The deficit widens the share | `AStarvedShareWidensFromARandomPlace` and 2 more | same |
| From a random place | `AStarvedShareWidensFromARandomPlace` | same |
| Sooner for a seed | `ASeedWidensItsShareSooner` | same |
| Peers' bytes lessen the deficit | `APeerThatDeliversPutsTheOriginOff` | copies 5.7 |
| So does a job that needed no help | `SmallJobsFromFarStarveNobody` | same |
| The deficit outlasts a job | `TheDeficitOutlastsAJob` | same |
| Each receiver starts at another object | `ReceiversStartAtDifferentObjects` | noise |
| What must be asked for again goes first | `AnObjectWhosePartsDidNotFitIsAskedForWholeAndFirst` | noise |
| Manifest nodes go before content | `ManifestNodesDoNotWaitBehindContent` | not run |
| Offers are remembered | `AnOfferIsRememberedUntilItsObjectIsWanted` | noise |
| A broken offer isn't believed again | `APeerThatLacksWhatItOfferedIsPassedOverAndNotBelievedAgain` | same |
| The origin's offers don't widen the share | `ASeedAsksTheOriginOnlyForItsShare` | median 1.27 s, p99 2.03 s, received 1.11, copies 10.2, long 9.7 s |
| A slow link has four peers | `ASlowLinkHasFewPeers` | noise |
| A failing peer rests | `PeersThatFailLieOrAreSlowLoseTheirPlacesForAWhile` | same |
| A liar rests long | `PeersThatFailLieOrAreSlowLoseTheirPlacesForAWhile` | same |
| All but two slow peers rest | `PeersThatFailLieOrAreSlowLoseTheirPlacesForAWhile` | noise |
