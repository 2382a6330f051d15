# A former witness that is never reached again vouches for a restored disk

State: partly fixed (it now takes an origin that can't be asked, too; no rule ends that and keeps the other promises)

**Found by** the model that fixed [a rollback after a change of source](rollback-after-a-change-of-source-goes-back.md), as what that fix leaves.

**How it showed.** A mirror is backed up at version 1, and moves to another `--source`. The old one stays up, but out of its reach. It offers version 2, and is restored with its old settings once the old source can be reached. `/latest` gave 1 until it had caught up.

**Cause.** The old source never heard the retraction. To it and to the restored disk, this is a power cut at the time of the backup.

**Fix.** The new source [carries the retraction to the origin](../rebooted-mirrors.md#the-origin-behind-every-source), and the old one asks there.

**What remains.** The origin objects only if it was told, remembers, and can be asked. So `/latest` still goes back if the restore falls in an outage, if all nodes have restarted since the mirror last ran, or if a server on the way runs 0.8.0.

**Why no rule ends it.** Take a site at version 1 with one source, A, which is cut off from the origin from then on.

1. The site loses power, and boots.
2. Its disk is copied. A goes out of its reach, and it is given source B, from which it gets and offers version 2. The copy is restored, and A is in reach again.

The disk is the same in both, and so is all that A has heard. So the answer is the same. Either the first gives 503, and then no site serves `/latest` after a reboot in an outage, nor behind an air gap at all.
Or the second never offers version 2, and then `/latest` freezes for good whenever a source is replaced because it is gone. A word that lapses only trades one for the other. Both would break a promise in common use, to close a hole that takes a restore and two cuts.

A source could narrow it further, by asking the origin about each name that has gone silent, ahead of any outage. That wasn't built: every relay would poll for every mirror that is off, and the history above would remain.

Pinned URLs and Slipway's own clients are not affected.

**Tests.** `TestASourceThatNoLongerHearsFromASiteVouchesForNoBackup` in `internal/mirror`. `TestKnownASourceThatNoLongerHearsFromASiteVouchesForNoBackupInAnOutage` is an expected failure.
