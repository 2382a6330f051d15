# A second revision waits behind a release

State: fixed

**Found by** a model that tested our fixes, before any release.

**How it showed.** A small stage overtook a large one, but its next revision didn't.

**Cause.** A job was not restarted for a stage that it listed, even once it had finished that one.

**Fix.** It is.

**Test.** `TestASmallStageOvertakesALargeOne` in `internal/mirror`.

**Cost.** None.
