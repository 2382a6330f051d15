# A new component's list, and then its Release, landed with no pool

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** The list landed while the suite's `Release` lacked it, and the `Release` that listed it landed too.

**Cause.** [A list that clients had with no pool](list-lands-ahead-of-its-whole-pool.md) keeps its excuse, and any `Release` in the parent counted as having sent them there.

**Fix.** The parent's must have listed it.

**Test.** `TestNoClientIsSentToAListAheadOfItsWholePool`.
