# `check-indexes` refused aptly's `by-hash` folders

State: fixed

**Found by** a model that compared `check-indexes` with the real tools.

**How it showed.** Exit 7 on every repository from `aptly publish -acquire-by-hash`.

**Cause.** aptly's own symlinks there have the names of indexes.

**Fix.** Nothing in `by-hash` is an index by its name.

**Test.** `TestRealLayoutsPass`.

**Cost.** None.
