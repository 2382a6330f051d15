# Two returned stages bring back a deleted file

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `returned-2` added a file that version 3 had deleted, and `returned-3` said nothing of it.

**Cause.** Both started from version 1, because they were fetched at once or the second server had skipped 2.

**Fix.** A return starts from the kept tree, with the changes of earlier returns. If nobody has that, it says so, and a mirror writes its tar. See [the design](../returns.md). A return that another has overtaken is worked out again.

**Test.** `TestTheHeadEndsAsTheNewestVersionThatAnyMirrorHad`

**Cost.** None.
