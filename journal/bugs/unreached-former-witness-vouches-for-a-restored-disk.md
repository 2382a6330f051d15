# A former witness that is never reached again vouches for a restored disk

State: partly fixed (it now takes an origin that can't be asked, too; no rule ends that and keeps the other promises)

**Found by** the model that fixed [a rollback after a change of source](rollback-after-a-change-of-source-goes-back.md), as what that fix leaves.

**How it showed.** A mirror is backed up at version 1, and moves to another `--source`. The old one stays up, but out of its reach. It offers version 2, and is restored with its old settings once the old source can be reached. `/latest` gave 1 until it had caught up.

**Cause.** The old source never heard the retraction. To it and to the restored disk, this is a power cut at the time of the backup.

**Fix.** The new source [carries the retraction to the origin](../rebooted-mirrors.md#the-origin-behind-every-source), and the old one asks there.

**What remains.** The origin objects only if it was told, remembers, and can be asked. So `/latest` still goes back if the restore falls in an outage, if all nodes crashed within a minute of being told, [after a recovery](moved-or-recovered-origin-lets-a-restored-site-go-back.md), or if a server on the way runs 0.8.0.

**Nodes that restart.** They used to forget, and a second reader saw that the proof below doesn't cover that. A watermark that *vouches* must not come from a disk, which can go back. But a carried one only objects, so an old copy is merely less use.
Nodes now keep those in a second table, which only carried requests see, and save it each minute and when they stop. That costs one write a minute while sites follow new versions, of about 45 bytes a name.
To save before each answer would close that minute, but give anyone a sync of the origin's catalog for each request. Loading the saved ones as *rising* into the one table was the first idea: one node's old entry would then veto a sound disk.

**Why no rule ends it.** Take a site at version 1 with one source, A, which is cut off from the origin from then on.

1. The site loses power, and boots.
2. Its disk is copied. A goes out of its reach, and it is given source B, from which it gets and offers version 2. The copy is restored, and A is in reach again.

The disk is the same in both, and so is all that A has heard. So the answer is the same. Either the first gives 503, and then no site serves `/latest` after a reboot in an outage, nor behind an air gap at all.
Or the second never offers version 2, and then `/latest` freezes for good whenever a source is replaced because it is gone. A word that lapses only trades one for the other. Both would break a promise in common use, to close a hole that takes a restore and two cuts.

A source could narrow it further, by asking the origin about each name that has gone silent, ahead of any outage. That wasn't built: every relay would poll for every mirror that is off, and the history above would remain.

Pinned URLs and Slipway's own clients are not affected.

**Tests.** `TestASourceThatNoLongerHearsFromASiteVouchesForNoBackup` and `TestTheOriginObjectsThoughItsOnlyNodeHasRestarted` in `internal/mirror`, which both failed before. `TestKnownASourceThatNoLongerHearsFromASiteVouchesForNoBackupInAnOutage` is an expected failure.
