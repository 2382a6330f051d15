# A deletion misses a folder that has moved

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A folder was renamed, and a symlink left in its place. A stage's and a working copy's deletions in it exited 0, and the files were still served at those paths.

**Cause.** Nothing lies beneath a symlink, so each path passed as deleted already. Only `--delete` was checked for that.

**Fix.** A deletion conflicts if its path still leads to something through a symlink that the change doesn't name.

**Test.** `TestADeletionDoesNotMissAMovedFolder`.

**Cost.** A lookup for each outermost deletion.
