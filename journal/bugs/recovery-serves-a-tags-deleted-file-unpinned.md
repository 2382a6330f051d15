# After a recovery, unpinned URLs give a file that only a tag keeps

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A long-deleted package came back at its unpinned URL, for a whole retention.

**Cause.** Only the log knew that a version's retention had ended, so an adopted one began it again.

**Fix.** A recovery works that out from the time at which the tag says that its version was superseded.

**Test.** `TestAVersionThatOnlyATagKeptStaysSoAfterARecovery`.

**Cost.** None.
