# A chain of patches fills a mirror's disk

State: fixed

**Found by** a model that tested patches on slow mirrors, on 0.8.0.

**How it showed.** A mirror that needed 15 MB ran out of its 70, and gave up a stage.

**Cause.** A chain writes every skipped version's file, and only its time was weighed.

**Fix.** A chain is taken only if those files fit in half of the room. To free each step would need a collection for each.

**Test.** `TestAChainThatWouldFillTheDiskIsNotTaken` in `internal/mirror`.

**Cost.** A nearly full mirror fetches whole files after an absence.
