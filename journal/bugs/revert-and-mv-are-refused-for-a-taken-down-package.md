# revert, cp and mv are refused for a package that was taken down

State: fixed

**Found by** a model that compared the index guard's verdicts for each way in.

**How it showed.** The package had been deleted without touching its index, as the manual allows. All three then exited 3.

**Cause.** A name was forgiven by its path, so an index that moved lost its excuse. A revert also searched known indexes as plain text, and forgave nothing.

**Fix.** A record is forgiven if its SHA-256 is under an order. The search leaves out files that were taken down, and indexes that the guard has judged.

**Test.** `TestAnIndexMayNameAPackageThatWasTakenDown` and `TestARevertSearchesOnlyTextsThatTheGuardHasNotJudged`.

An index that gives no SHA-256 is forgiven only while the tree or its parent still has the entry.
