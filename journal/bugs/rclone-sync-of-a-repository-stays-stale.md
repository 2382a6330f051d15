# An rclone sync of a repository stays stale

State: fixed

**Found by** a model that compared copying tools on three builds, before the release. It was a regression from 0.8.0.

**How it showed.** Twelve syncs of an apt repository in a row exited 0 with the old version.

**Cause.** A sync that finds no change sends only listings and `HEAD`s, and none of those could move its visit.

**Fix.** By a model, [as for wget](wget-mirror-gets-new-sums-and-an-old-listing.md).

**Test.** `TestEachCopyOfAFolderHasTheNewestVersion`, seen to fail without the fix, and the case.

**Cost.** The same.
