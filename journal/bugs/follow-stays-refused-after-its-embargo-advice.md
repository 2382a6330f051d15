# `follow` stayed refused after the guide's advice on an embargo

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** After one refusal for a folder of mode 0750, an `--exclude` for rsync changed nothing.

**Cause.** The refused run had already copied the folder, and rsync's `--exclude` protects a path from `--delete`.

**Fix.** The script uses `--delete-excluded`, and protects only `.slipway-copy`.

**Test.** `TestTheRsyncPagesAdviceLetsRunsGoOn`.

**Cost.** Excluding a path that has been published now deletes it in the next version.
