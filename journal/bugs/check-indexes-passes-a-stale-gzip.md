# `check-indexes` passed a stale `Packages.gz`

State: fixed

**Found by** a model that compared `check-indexes` with the real tools.

**How it showed.** Exit 0, and every `apt-get update` failed with Hash Sum mismatch.

**Cause.** Each form was compared only with its own line. apt also compares what it decompresses with the plain form's.

**Fix.** So does the check.

**Test.** A row of `TestOddIndexesAreProblems`.

**Cost.** Each changed compressed index is decompressed once more.
