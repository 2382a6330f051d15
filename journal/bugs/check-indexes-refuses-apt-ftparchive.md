# `check-indexes` refused apt-ftparchive's `InRelease`

State: fixed

**Found by** a model that compared `check-indexes` with the real tools.

**How it showed.** Exit 7 on a sound repository.

**Cause.** `apt-ftparchive release . >Release` lists the start of its own output. That line was passed over in the `Release`, but not in its signed copy.

**Fix.** It is passed over in both.

**Test.** `TestRealLayoutsPass`.

**Cost.** None.
