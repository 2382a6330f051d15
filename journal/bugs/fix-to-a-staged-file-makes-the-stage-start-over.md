# A fix to a staged file makes the stage start over

State: fixed

**Found by** a model that looked for other reads of a node that has yet to be written.

**How it showed.** After a fix to an index and to a file that the stage replaces, an addition took 0.8 s and not 0.04.

**Cause.** `carry` gave the nodes of an intermediate tree to a buffering writer, and the graft read them from the store. It gave up in silence. The package's tests wrote straight to the store.

**Fix.** Those few nodes go straight to the store.

**Test.** `TestAPreviewIsCarriedToANewHeadUnlessTheStageNamesWhatChanged` now holds nodes back as the origin does, and fails without the fix. The case takes 0.04 s after either fix.

**Cost.** None.
