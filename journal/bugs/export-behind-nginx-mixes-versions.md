# Export behind nginx mixes versions

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** Behind the manual's nginx block, an export gives a client one version's index and then 404 for the package that it names, seconds later.

**Cause** docs/export.md serves the symlink current; internal/read/export offers no pinned path.

**Fix** By a model. Exports have `pinned/latest` and `pinned/v/N`, which the manual's recipe serves. A version lasts until its tree is reused, and then gives 410.

**Test** `TestALateReaderNeverGetsAnotherVersion`, which fails on 0.6.0.
