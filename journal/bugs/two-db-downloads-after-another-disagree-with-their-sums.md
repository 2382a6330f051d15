# Two `.db` downloads after another file disagree with their sums

State: fixed

**Found by** a model that compared all short scripts on three builds, before the release. 0.8.0 passes.

**How it showed.** A script fetched a licence, two databases and `SHA256SUMS`. After a publish it got the old databases and the new sums.

**Cause.** A `.db` passed for pacman's, and came from another visit than its sums. Three fixes had tried to keep those two visits in step.

**Fix.** By a model. For curl, wget or a browser, a `.db` or `.files` is a plain download unless one of the first 100 names in its folder is a package of pacman's or `repo-add`'s `.files.tar`. The notes between the visits are gone.

**Test.** `TestEachRunOfAScriptHasTheNewestVersion`, seen to fail without the fix, and the case. `TestPacmanThatFetchesByCurlHasOneVersion` guards the other side. The tester's 401 scripts gave 2,406 whole and fresh runs of 2,406, where 0.8.0 gave 57 mixed and 105 stale.

**Cost.** A look at the folder for each such request. A pacman that fetches by curl can be mixed with a repository whose folder has neither kind of name, as an empty one that publishes only its `.db`.

**A wrong guess** was that nothing shows whose a `.db` is, since a repository needn't publish `repo-add`'s other files. But pacman takes its packages from the same folder.
