# Are the changed tests as strict as before?

A model that wrote none of these five changes compared each with 0.8.0's test. They were those that earlier readers had left open.

| Test | Verdict |
|---|---|
| `indexguard`'s `TestWorkFollowsTheChange` | It was weaker: the first edit of a list might load 80,000 nodes, not 100. The product has been mended, and the limit is 100 again. Its list now lies in `source/`, so one directly in a suite's folder, which costs about 200 more, is not counted. |
| `FuzzNewReader` | It no longer compares files with a filter. Both readers used to refuse those, and now one undoes them, so there is nothing to compare. `TestEachFilterIsUndone` checks them against `xz`, but no damaged one is fuzzed for its text. Other files are held to the same rule. |
| `TestAPublishWhoseLeaderPausesAsksItWhileItWaits` | As strict: the same limits, for the change that must still wait. An addition to a stage is no longer timed there. |
| `TestOneRefreshThroughTheServiceGetsOneVersion` | Stricter about mixing, with two programs and a poller. Looser about freshness, by design: a source that is asked for alone may keep its version for `longestRefresh`, and not for 10 s. That bound is checked from both sides. |
| `still_public.txt` | Stricter. It wants a second warning, which is true, and names both paths. |
