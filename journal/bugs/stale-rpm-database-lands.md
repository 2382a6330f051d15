# A stale rpm database lands

State: fixed

**Found by** a model that reproduced a known bug.

**How it showed.** `repomd.xml` listed new XML with the old `primary.sqlite`, which yum prefers. It landed, and named a package that gave 404.

**Cause.** Only the XML forms were read.

**Fix.** createrepo_c writes the XML's hash to the database's first table. If the first 16 kB have the hash that `repomd.xml` gives, the database is taken to name the same. Otherwise a small reader of SQLite's format lists its table of packages, which are judged as any others when the `repomd.xml` is new.

**Test.** `TestAnRPMDatabaseNamesItsPackages` and `TestAStaleRPMDatabaseIsJudged`.

**Cost.** One block of bzip2 for each update. A database that another tool made is unpacked whole, and refused past 256 MiB.

conda's shards are still not read, but their list must change when `repodata.json` names other packages.

To refuse every database whose hash differs would have been less code, but would refuse sound ones too. The reader's first version passed the case for a wrong reason, by calling every database damaged; only the message showed it.
