# Kept snapshots make each fix read indexes

State: fixed

**Found by** a model that ran the origin's check of indexes at its users' size.

**How it showed.** Beside 160 Debian-sized lists, replacing a file that none named took 5 s of CPU.

**Cause.** Every list's names were asked about every replaced file, and only 125 lists' fitted in memory.

**Fix.** A list is asked only about paths that its names can reach. Its names are on disk, behind a Bloom filter of two bytes each. See [the design](../index-check.md).

**Test.** `TestAFixReadsNoListEvenAfterARestart`.

**Cost.** About 0.8 MB of disk for each such list, on each node.
