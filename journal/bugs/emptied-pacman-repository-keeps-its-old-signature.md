# An emptied pacman repository keeps its old signature

State: fixed

**Found by** a model that read when the index guard passes over a signature.

**How it showed.** `repo-remove` took the last package out, and the new database landed beside the old `.sig`.

**Cause.** The signature was compared only if the new file was recognized, and a database of no packages isn't.

**Fix.** It is compared if either the old file or the new is an index.

**Test.** `TestAnIndexThatCouldBeReadStillCanBe`.
