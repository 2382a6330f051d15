# An rclone sync after a download of its sums is mixed

State: fixed, and in no release

**Found by** a model that read [the fix for copies](tree-copy-is-mixed-by-a-publish-at-the-redirector.md), which had caused it.

**How it showed.** After `rclone copyto` of the sums and a publish, a sync of their folder exited 0 with the old images and the new sums.

**Cause.** The sync began stale. Its request for the sums, after 3 s of downloads at a mirror, repeated the earlier command's and passed for a poll.

**Fix.** By a model. rclone's listing makes the visit forget its rounds.

**Test.** `TestASyncThatFetchesAnEarlierCommandsFileKeepsItsVersion`, seen to fail without the fix, and the case.

**Cost.** That sync is whole but stale, and the next is fresh.
