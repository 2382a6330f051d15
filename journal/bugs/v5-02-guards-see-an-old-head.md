# The publisher's guards see an old head, and a dry run passes what a publish refuses

State: fixed

**Found by** a model's review of 0.5.0, and a model that tried it as a release engineer would.

**How it showed** With `--overwrite`, a file that replaced a folder deleted an excluded path which had been published while the tar was read. A folder replaced a new symlink in the same way,
and from a working copy even an old one. `--dry-run` passed a repointed symlink that took apt's date back.

Two more of the kind turned up during the fix. A working copy's or a revert's `--overwrite` missed a package that was deleted just after it had compared its set. A dry run passed an older `Release` file that the origin didn't yet have.

**Cause** The checks ran in the publisher, against the head from before it read its source. A dry run built no tree to check.

**Fix** [The origin judges](../origin-judges.md) every request by one list of rules, against the head that it replaces.

**Test** `TestNoWayInOverwritesWhatIsGuardedJustBeforeItsRequest`, `TestAnOverwriteNoticesALateDeletionFromItsSet`, and the scripts `dry_run` and `linked_folder`. All fail on 0.5.0.
The tables in `origin/commit` fail if any one rule is taken out.

**Cost** Publishers must be upgraded after the origin, and their patterns have limits.
