# An embargoed file lands during a rolling upgrade from 0.7.0

State: fixed

**Found by** a model that followed up a lead from a rolling upgrade.

**How it showed.** A leader on 0.8.0 took a file into a second embargo, and one on 0.7.0 then landed it.

**Cause.** 0.7.0 doesn't know the mark for a borrowed file.

**Fix.** None was needed in this release: its leader serves only from cluster version 6 on, which 0.7.0 can't follow. The fault remains in an upgrade from 0.7.0 to 0.8.0.

**Test.** None. The case can no longer set up its mixed cluster, and exits 2.

**Cost.** None.
