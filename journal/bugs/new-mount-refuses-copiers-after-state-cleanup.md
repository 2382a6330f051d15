# A mount refuses copiers once its state folder has been tidied

State: fixed

**Found by** a model's independent test of the readers. It came with this release.

**How it showed** After `rm -r STATE/mounts`, `cp` got `EIO` until the mount was restarted.

**Cause** Only the start made the folder.

**Fix** Each save does.

**Test** `TestCopiersOutlastTheDeletionOfTheirRecord`. Seen to fail without the fix. The tester's case passes.

**Cost** None.
