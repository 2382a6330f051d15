# An index that was staged with `--sync` was not checked at its landing

State: fixed

**Found by** a model that tested the recent fixes. Another model fixed it.

**How it showed.** `dists` was staged with `--sync`, and a package was deleted from `pool`. The landing exited 0.

**Cause.** A revision has one kind of condition, and a sync, a check or an incremental tar displaced that of its index.

**Fix.** A condition of any kind carries the revision's lists, and the whole head that they were staged on.

**Test.** The script `named_staged_sync`.

**Cost.** The lists' paths are stored with the revision.
