# `repo-add` after a revert is refused

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** After a revert and a checkout, the next `repo-add` was refused for `core.db.tar.gz.old`, until someone turned the guard off with `--allow-undo`.

**Cause.** `repo-add` keeps the previous database there, which is then content that the checkout replaced.

**Fix.** An index's `.old` copy has no history. No reader uses it.

**Test.** `former_index.txt`.

**Cost.** None.
