# A restored mirror that skips ahead gives its backup's version

State: fixed

**Found by** a model that read the code of `/latest` with skipped versions in mind. No release has it: it came with [quorums that intersect](../rebooted-mirrors.md#quorums-that-intersect).

**How it showed.** A mirror that had offered 5 was restored to 1 with no reboot, and fetched 6. Too few witnesses could be told, and `/latest` gave 1.

**Cause.** The mark was compared only with the disk's newest version. `/latest` fell back on the newest that the witnesses knew of and the disk had.

**Fix.** A disk that is below its mark is treated as after a reboot, with the mark as its bound. The fallback already heeded that bound, and the mark already kept it.

**Test.** `TestARestoredMirrorThatSkipsAheadNeverGivesItsBackupsVersion` in `internal/mirror`.
