# pin --at calls a tagged version expired

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** It exited 5 for a version that had outlived its successor.

**Cause.** The end of a version's time came only from the next root.

**Fix.** Every version now has a date in the checkpoint, which is looked up by number.

**Test.** `TestAHeldVersionKeepsItsTimeOnceItsSuccessorHasExpired`

**Cost.** About ten bytes a version.
