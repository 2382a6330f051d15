# A second `rclone cat` is a command behind

State: fixed, and in no release

**Found by** a model that ran every pair of rclone's commands. It was a regression from [the fix for copies](tree-copy-is-mixed-by-a-publish-at-the-redirector.md).

**Cause.** `cat` sends `HEAD` for its file, which had become a read, and then lists the folder. A listing that follows a read began no copy, so the next couldn't end it.

**Fix.** By a model. rclone's first listing in a visit always begins one.

**Test.** `TestEachRcloneCatHasTheNewestVersion`, seen to fail without the fix, and the case.

**Cost.** None.
