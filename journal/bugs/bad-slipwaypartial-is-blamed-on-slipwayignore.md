# A malformed .slipwaypartial is blamed on .slipwayignore

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** The refusal gave a line of a file that the tree didn't have.

**Cause.** The parser of patterns made the name up from its own constant.

**Fix.** It takes the file's path.

**Test.** `TestWhatClientsCanUseIsNotRefused` and `TestOddIndexesAreProblems`.
