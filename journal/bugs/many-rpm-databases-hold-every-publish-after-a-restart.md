# Many rpm databases hold up every publish after a restart

State: fixed

**Found by** a model that tested [the rewritten check](../index-check.md).

**How it showed.** With 1,500 rpm snapshots, the first publish after a restart took 107 s. No release had this.

**Cause.** To make its catalog, a node unpacked a block of bzip2 of each `primary.sqlite`, and kept that nowhere.

**Fix.** A database is judged only when its `repomd.xml` is new. So a package that only a database names, and not the XML beside it, can later be deleted. To keep the answers on disk would still have cost the 107 s at the upgrade.

**Test.** `TestAStaleRPMDatabaseIsJudged`.
