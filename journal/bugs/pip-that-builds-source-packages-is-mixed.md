# A pip that builds source packages is mixed

State: fixed, but for a slow build behind a proxy, or one whose child follows no source package

**Found by** a model that compared the rules for polls with what pip sends. 0.8.0 has it.

**How it showed.** A lone pip exited 0 with `app` of one version and `lib` of the next. A source package had needed `app` to build.

**Cause.** A child with the same User-Agent installs a build's tools. When it asked for the only changed page again, the visit moved as if nobody could tell, but the parent kept its first answer.

**Fix.** By a model. pip's first request after a source package may be a child's, and so may those that follow it within 3 s. They move a visit only after two whole rounds.

**Test.** `TestPipsBuildThatAsksForAPageAgainKeepsItsVersion`, seen to fail without the fix, and the case. `TestPipThatPollsASourcePackageMoves` guards the way out.

**Cost.** A pip whose last request was for a source package, as without build isolation, can be up to three commands behind.

**What remains.** [Behind a proxy](pip-whose-build-needs-a-large-wheel-is-mixed.md), a child that takes 3 s over one tool, and then asks for the changed page, sends just what a build and the next command would. So does a local project's build, or a second child for tools that the build names late. `TestKnownPipsSlowBuildBehindAProxyKeepsItsVersion` shows the first. All are [commands that look like polls](command-that-looks-like-a-poll-is-mixed.md).
To hold every visit that has ever built would leave stale the commonest use, which is to publish a source package and install it again.
