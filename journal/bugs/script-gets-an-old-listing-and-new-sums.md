# A script gets an old listing and new sums

State: the regression is fixed, and in no release; open for a publish between the two requests

**Found by** a model that ran a tester's comparer of wget's commands on three builds, just before the release.

**How it showed.** wget had fetched `SHA256SUMS`. After a publish and 3.5 s, `wget dl/ dl/SHA256SUMS` got the old page and the new sums. 0.8.0 passed.

**Cause.** The earlier read kept the listing old. A plain wget's listing was not remembered, so the request for the sums then moved the visit as if nobody could tell. A recursive copy was [not affected](tree-copy-is-mixed-by-a-publish-at-the-redirector.md).

**Fix.** By a model. A listing that is already old when it is given counts as a read of its folder, as a recursive wget's does. Of the comparer's 2,166 commands, the mixed went from 9 to none, and the stale from 308 to 307.

**Test.** `TestAListingFitsTheSumsThatFollowIt` and the case, both seen to fail without the fix.

**Cost.** That command is whole but stale, and so is the next. The third is fresh.

**What was weighed.** Moving the visit at the listing would make it fresh, and mix a script that reads the sums first. It wasn't built.

## What remains

A listing that was the newest when it was given is still not remembered, so a publish between it and the sums mixes them. `TestKnownAListingFitsTheSumsThatFollowAPublish` is expected to fail.
Remembering every listing would keep a folder's sums old for two minutes after any look at it. That wasn't tried.

By the code, a script that has read the sums before, and waits 3 s between the old listing and the sums, [looks like a poll](command-that-looks-like-a-poll-is-mixed.md).
