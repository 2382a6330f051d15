# `rclone copyto` stays stale

State: fixed

**Found by** a model that read the day's fixes, before the release.

**How it showed.** For two minutes after a copy of one file, further ones exit 0 with the old file. 0.8.0 passes.

**Cause.** For one file rclone sends only `HEAD`, which never moves a visit, and its own earlier read keeps that stale.

**Fix.** By a model. rclone keeps its own copy if the answer to a `HEAD` fits that, so its `HEAD` now counts as a read. Once it has listed a folder its `HEAD`s only look again, since they must fit that listing.

**Test.** `TestRcloneSeesThatItsFilesHaveChangedTogether`, seen to fail without the fix, and the case. `TestRclonesLookAtAFileMovesNoCopyOfAFolder` guards the other side.

**Cost.** At a lone redirector a visit's first `HEAD` of each file waits for a sync. A `copyto` within two minutes of a folder's copy can still be stale.

**A wrong guess** was to let a `HEAD` move the visit and note nothing. A script that found its image current in the old version would then have got the new sums, with no publish under way.
