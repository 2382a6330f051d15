# A former witness that is never reached again vouches for a restored disk

State: open

**Found by** the model that fixed [a rollback after a change of source](rollback-after-a-change-of-source-goes-back.md), as what that fix leaves.

**How it shows.** A mirror is backed up at version 1, and moves to another `--source`. The old one stays up, but out of its reach. It offers version 2, and is restored with its old settings once the old source can be reached. `/latest` gives 1 until it has caught up.

**Cause.** The old source never heard the retraction. To it and to the restored disk, this is a power cut at the time of the backup.

**Why it is open.** `/latest` would have to wait until every former witness has been told, and the usual reason to leave a source is that it has gone for good. [The options](../rebooted-mirrors.md#quorums-that-intersect). Pinned URLs and Slipway's own clients are not affected.

**Test.** `TestKnownAFormerSourceThatWasNeverReachedAgainVouchesForNoBackup` in `internal/mirror`, an expected failure.
