# `--keep-times` reads the whole audit log

State: open

**Found by** the model that fixed [its search of every version](keep-times-searches-every-version-for-each-folder.md), and timed by [`slipway-lab age`](../five-years.md).

**How it shows.** A publish with `--keep-times` took 4 to 12 s after 3 million changed paths, where a fix took 0.2. Whether other publishes wait for it wasn't measured.

**Cause.** Once a version has expired, only the audit log says whether a folder has ever had files.

**Fix.** None was tried. It needs an index of the folders that were ever filled, which is a new stored format; one in the leader's memory would still be read after each election.

**Test.** `TestKnownKeepTimesCostsNoMoreBesideALongAuditLog` counts allocations: 120,000 after 30,000 changed paths, where a plain publish makes 2,200. `slipway-lab age` prints the time.
