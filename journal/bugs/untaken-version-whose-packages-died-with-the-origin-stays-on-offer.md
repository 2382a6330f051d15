# A version that nobody had taken stayed on offer after its only holder died

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** apt swapped good lists for those of a version that only the dead origin had, and its packages gave 503. The mirror had all of the version before. No release had this bug.

**Cause.** A version whose indexes had been fetched counted as one that can be served.

**Fix.** That counts only for `/healthz`. An untaken offer is withdrawn whenever no live server has it.

**Test.** `TestAVersionThatNobodyHasTakenIsWithdrawnWhenItsServersFail`, seen to fail without the fix. `TestIndexesOutlastAnOriginThatDiesAheadOfTheMirrors` now takes the version before the origin dies.

**Cost.** None.

**What remains.** Once a client has taken such a version, there is no going back, and its new packages wait for the origin. After a restart in that state, `/healthz` fails though the cached indexes are given.
