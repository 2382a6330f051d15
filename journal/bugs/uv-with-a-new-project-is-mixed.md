# uv with a new project is mixed

State: fixed, and in no release

**Found by** a model that read [the fix for uv](uv-stays-stale-at-the-redirector.md), which had caused it.

**How it showed.** In a stale visit, `uv pip compile plugin app` gave the old `app` and the new `lib`. `plugin` was a new project.

**Cause.** uv asks for both pages at once. The missing one was judged in one change of the visit, and moved it in a second. `app`'s was given old in between.

**Fix.** By a model. The second change judges it again, and moves only if no other page has come.

**Test.** `TestUvThatAsksForANewProjectBesideAnotherHasOneVersion`, seen to fail without the fix, `TestAMissingPageBeginsNoCommandOnceAnotherHasBeenGiven`, and the case.

**Cost.** Such a command could fail to find the project, until [the two changes became one](new-python-project-is-not-found-at-the-redirector.md).
