# A copy by wget is mixed by a publish before its `robots.txt`

State: fixed

**Found by** a model that read [the fix for copies](tree-copy-is-mixed-by-a-publish-at-the-redirector.md). 0.8.0 has it.

**How it showed.** `wget -m` exited 0 with the old listing and the new sums.

**Cause.** Its second request, for `robots.txt`, has no `Referer`. Nothing had been read yet, so that moved the visit.

**Fix.** By a model. wget's request for that file is not remembered, and moves nothing.

**Test.** `TestWgetsRequestForRobotsMovesNoCopy`, seen to fail without the fix, and the case.

**Cost.** `robots.txt` is as old as wget's visit.
