# `--once` vouches for a restored disk on one source's word

State: fixed

**Found by** a model that read the witnesses' code. 0.8.0 has it too.

**How it showed.** A site with one stale source and one dead was restored, caught up with `--once`, and was started. `/latest` went from 3 to 2.

**Cause.** A single run took the best of the sources that answered as the most that it could have offered, and wrote a mark.

**Fix.** It asks as a server does, once. If that settles nothing it still syncs, and writes no mark.

**Test.** `TestASingleRunEndsNoDoubtOnOneSourcesWord` in `internal/mirror`.

**Cost.** After a reboot, a run with `--source` makes a few more requests. Beside a silent source it takes up to 8 s longer, until one has settled the doubt.
