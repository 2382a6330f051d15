# `check-indexes` took a broken index for some other file

State: fixed

**Found by** a model that compared `check-indexes` with the real tools.

**How it showed.** Exit 0 on an empty `core.db`, and on a flat `Packages.gz` with a stray first line.

**Cause.** Whether a file is an index was decided by how it begins, which is just what damage changes.

**Fix.** `NAME.db` is an index if `NAME.db.tar*` lies beside it. A `Packages` or `Release` outside `dists` is one if any line has its telling field.

**Test.** A row of `TestOddIndexesAreProblems`.

**Cost.** None.
