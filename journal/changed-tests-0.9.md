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
