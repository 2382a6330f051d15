# A script gets an old listing and new sums

State: open; 0.8.0 passes

**Found by** a model that ran a tester's comparer of wget's commands on three builds, just before the release.

**How it showed.** wget had fetched `SHA256SUMS`. After a publish and 3.5 s, `wget dl/ dl/SHA256SUMS` got the old page and the new sums.

**Cause.** The earlier read keeps the listing old. A plain wget's listing is not remembered, so the request for the sums then moves the visit as if nobody could tell. A recursive copy is [not affected](tree-copy-is-mixed-by-a-publish-at-the-redirector.md).

**To try.** Remember a listing that a stale visit has given. Nothing was built: each change to these rules that day had caused another bug, and nobody was left to test one.

**Test.** `TestKnownAListingFitsTheSumsThatFollowIt` is expected to fail.
