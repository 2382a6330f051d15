# reprepro's suite still landed ahead of its whole pool

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** A real suite with its `Release` and no pool landed with only a warning.

**Cause.** A change to [that fix](list-lands-ahead-of-its-whole-pool.md) took a `Release` that lists nothing for none, and looked no further up. reprepro, aptly and Debian put such a file in each `binary-*` folder.

**Fix.** It goes on to the folders above.

**Test.** `TestNoClientIsSentToAListAheadOfItsWholePool`.
