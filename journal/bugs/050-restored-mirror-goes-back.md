# 50. A restored mirror offers an older version

State: partly fixed (a restored snapshot of the whole file system still needs the mark or the origin's record of a keyed mirror)

**Found by** the project's own journal, and reproduced by a model.

**How it showed** After a restore, a mirror offered version 1 though it had offered 2: with no key, in another folder, or rebooted with the origin down.

**Cause** Its floor was only in a mark, which a reboot or another path loses, and at the origin, which tells only mirrors that have keys.

**Fix** `store/original` holds its own time of creation and its folder's, and is replaced at each switch. A folder in which they differ is a copy. It offers no current
version until the origin has given its newest, and it has reached that.

**Test** `TestACopyOfAMirrorOffersNothingUntilItHasCaughtUp`, seen to fail without the fix, and `TestEveryKindOfBackupIsSeenToBeACopy`, seen to fail on hard links without the folder's time.
`TestAKeylessMirrorOnARestoredSnapshotOffersNoOlderVersion` shows what remains.
The cases restored-mirror-goes-back and mirror-old-disk-offers-older
pass.

**Cost** A folder that is copied or moved to another file system gives 503 for `/latest` until it has caught up, and for as long as the origin is down, unless
that file is deleted. One small write for each switch.

**What failed, and wrong guesses** Withholding `/latest` after every reboot would cover snapshots too. But a rebooted slow mirror must serve its older version
(B4), and a snapshot that is restored with a reboot is, bit for bit, such a mirror. Only a key tells them apart.

**For the changelog** A mirror whose folder is a copy or a restored backup now waits for the origin before it offers a current version. Backups made by 0.4.0
can't be recognised.
