# check-indexes passes a stale repodata.json.zst

State: fixed

**Found by** a model that tried what other mirrors' operators have reported.

**How it showed.** The step that writes the `.zst` didn't run. The check passed, and micromamba installed the old version.

**Cause.** Each form of a conda index was judged alone. Only apt's are tied together, by their `Release`.

**Fix.** `check-indexes` reports forms that name different packages, and an apt or conda index that isn't compressed as its name says.

**Test.** `TestOddIndexesAreProblems`.

The origin still takes forms that differ if each has its files: clients can install from either.
