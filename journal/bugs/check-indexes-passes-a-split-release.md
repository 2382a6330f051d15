# `check-indexes` passed a `Release` with an empty line between its lists

State: fixed

**Found by** a model that compared `check-indexes` with the real tools.

**How it showed.** Exit 0, and apt refused the repository.

**Cause.** apt reads one paragraph, and the check took the first that had any list.

**Fix.** A list of hashes after the first paragraph is a problem.

**Test.** A row of `TestOddIndexesAreProblems`.

**Cost.** None.
