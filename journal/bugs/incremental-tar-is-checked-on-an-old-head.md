# An incremental tar is checked on an old head

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A file that the tar leaves to an earlier one was deleted while it was read. Its index landed without that file.

**Cause.** The publisher compared the listings with the ticket's version, and set no condition.

**Fix.** It sets `expect`, which `listed` narrows to the names that come or go in the listed folder. A plain `expect` would fail on any busy prefix.

**Test.** `TestAnIncrementalTarsListingsHoldUntilItLands`.

**Cost.** The tar is read again if a name comes or goes meanwhile.
