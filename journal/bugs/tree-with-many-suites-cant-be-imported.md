# A tree with many suites can't be imported

State: fixed

**Found by** a model that pushed the origin's check of indexes past its limits.

**How it showed.** 55,000 small apt repositories exited 2, with `entry of 4681839 bytes is over the limit`.

**Cause.** The log entry had the date of every changed suite, at 85 bytes each.

**Fix.** An entry has 20,000 at most, and first those that the new tree no longer shows. A date that is left out is still guarded by the head's own file, and is recorded when that changes or goes. Packing the dates would only have moved the limit to about 75,000, and changed the log's format.

**Test.** `TestOneVersionMayBringAnyNumberOfSuites`.

**Cost.** Deleting over 20,000 suites that have no recorded date is refused, with the advice to do it in parts. A `Release` that is taken down before its date is recorded leaves none.
