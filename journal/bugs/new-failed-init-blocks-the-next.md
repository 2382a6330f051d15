# An `init` that fails blocks the next

State: fixed

**Found by** a model's independent test on a full disk, as a lead.

**How it showed** `init` wrote `root.key` and then failed. Run again, it refused to overwrite that.

**Cause** It left the files that it had written.

**Fix** It removes them. It has checked that none existed before.

**Test** `TestAnInitThatCannotWriteLeavesNothingInTheWayOfTheNext`, seen to fail without the fix.

**Cost** None. One that is killed still leaves them.

**For the changelog** `init` can be run again after it has failed to write.
