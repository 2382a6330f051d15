# `check-indexes` refused Debian's own layout

State: fixed

**Found by** a model that compared `check-indexes` with the real tools.

**How it showed.** `follow` never published, and called every index missing.

**Cause.** `zzz-dists/SUITE/InRelease` was also read at its real path, where no client reads it.

**Fix.** A `Release` outside `dists` is passed over if one inside leads to it.

**Test.** `TestRealLayoutsPass`.

**Cost.** None.
