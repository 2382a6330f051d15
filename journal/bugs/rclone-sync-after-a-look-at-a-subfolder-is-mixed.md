# An rclone sync after a look at a subfolder is mixed

State: fixed, and in no release

**Found by** a model that read [the fix for copies](tree-copy-is-mixed-by-a-publish-at-the-redirector.md), which had caused it.

**How it showed.** After `rclone lsf` of a subfolder and a publish, a sync of its parent exited 0 with the old pool and the new `Packages`.

**Cause.** The subfolder had begun a command, so listing it again began another, though the sync had only come down to it.

**Fix.** By a model. When rclone lists a folder, those beneath it no longer begin a copy. A visit keeps their paths for that, where it kept hashes.

**Test.** `TestASyncThatComesToAFolderOfAnEarlierCommandKeepsItsVersion`, seen to fail without the fix, and the case.

**Cost.** That sync is whole but stale, and the next is fresh.
