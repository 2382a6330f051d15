# A Release without the plain list empties apt

State: fixed

**Found by** a model that compared the index guard with what the real tools read.

**How it showed.** A job deleted `Packages` before it made `Release`. apt then took the list for empty, with exit 0.

**Cause.** apt looks a list up by its uncompressed name. Neither check knew that.

**Fix.** `check-indexes` reports it. The origin refuses it if the suite's last `Release` had the plain name.

**Test.** `TestOddIndexesAreProblems` and `TestAnIndexThatCouldBeReadStillCanBe`.
