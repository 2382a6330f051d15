# A mirror gave chunks of a taken-down file that it had skipped

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** A mirror that skipped a taken-down file's version goes on giving its chunks by hash, from an expired edition that a download holds.

**Cause.** A store knew a withdrawn file's chunks only from a chunk list that it had.

**Fix.** A store remembers that it has missed a list. It then withholds every chunk that only expired versions have, up to 262,144. Having the order name its chunks would publish the means to rebuild the file from any server that is behind.

**Test.** `TestAnExpiredEditionOfAFileThatTheStoreNeverHadIsWithheld`, and `TestAnExpiredEditionOfAnUnknownFileIsWithheldWhileALeaseKeepsIt`, which failed with the first fix: to save the search, that looked only while a download held the version.

**Cost.** On such a store, requests by hash share a lock, and the first after each expiry reads the expired nodes. When such a chunk is freed, its pack isn't rewritten at once.
