# A new Python project is not found at the redirector

State: fixed for uv's usual case, and in no release; open behind a proxy, where 0.8.0 passes

**Found by** a model that read the fixes for [pip](pip-with-a-new-project-after-a-large-wheel-is-mixed.md) and [uv](uv-with-a-new-project-is-mixed.md) with a new project.

**How it showed.** A command resolved `app`. A version changed that, and added a project. 4 s later uv mostly failed to resolve the two, once or more. pip behind a proxy always failed once for the new project alone.

**Cause.** The visit was stale, and a missing page moves it only at what is surely a command's start.

- uv asks for both pages at once. If the new one came first, it was judged in a second change of the visit, and `app`'s was given old in between.
- If `app`'s came first, it began a command only if it had also been the first of the round before.
- Behind a proxy, no connection shows where a command starts.

**Fix.** By a model. The missing page is judged in the request's one change of the visit. And after 3 s of silence, uv's new connection begins a command with any page of the last round.
Of the 500 commands in a tester's comparer for uv, the failed went from 19 to 9, and the stale from 45 to 14. None was mixed.

**Test.** `TestUvFindsANewProjectWhicheverPageItAsksForFirst`, seen to fail without either half. The case passed in each of five runs.

**Cost.** Up to two more lookups, for a page that follows a silence in a stale visit.

**What failed.** The first half alone left 13 failed and 38 stale, and the case failed in two runs of three.

## What remains

Behind a proxy the first command for a new project fails, and pip's second succeeds. `TestKnownPipFindsANewProjectThroughAProxy` is expected to fail.

[An attempt](../experiments/visit-rules/new-project-behind-a-proxy.patch) moved the visit there after 3 s of silence, if it had given nothing old since the publish. That passed the test, and broke `TestANewProjectAfterALargeWheelMovesNoCommand`: a command that fetches a wheel from a mirror during the publish gets the old `app` and the new project.
The two send the same requests at the same times, so no rule can serve both. Failing was kept, since it is better than a mix.

A direct command still fails if it is [a command behind](pip-with-a-large-wheel-is-a-command-behind.md) when it comes to the new project, as when it first asks for a page that the last round lacked.
