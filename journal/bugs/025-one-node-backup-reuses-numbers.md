# 25. A one-node origin on a backup uses numbers again

State: fixed (unless `trust_own_disk` is set)

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** On a backup, after a reboot, it signed a second version 2 before its mirror had checked in. If it had lost a rotation too, it never halted.

**Cause** It waited to be shown a root, and could not verify one under a key that it had lost.

**Fix** A sole voter asks up to 16 mirrors before it admits a caller, and every minute after. Publishers send their newest key list, and one that the origin lacks
halts it until `recover` (`origin/lostdata.go`). That halt is kept in the store, since a new command in the log would stop 0.4.0.

It also tells a copy of its folder from the original, as [mirrors do](050-restored-mirror-goes-back.md), by a file that holds its own time of creation (`consensus/identity.go`). On a copy that no mark
matches, it doesn't lead until `recover` or `member vouch`. The file is replaced only once the log is current, so the evidence lasts through reboots with no change to the log's format.

**What remains** A volume that is rolled back to a snapshot, with a reboot. No fix is possible on the node. Take one history in which the power is cut at some moment, and another in which a snapshot is taken at that
moment, more is published, and the snapshot is put back. The next start reads the same blocks, with empty memory, and its clock only says that it was down for a while. In the first it must publish with no command, and with its mirrors down. So it does in the second.
Only state outside the volume can differ, and the node already asks all that there is: its mark, its mirrors and its publishers. A second place on the machine's own disks would be rolled back with a virtual machine's image, and lost in every move.

Three kinds of copy also leave no trace: one that 0.4.0 made, one from a file system without dependable times of creation, and one that is written over the live folder when all that it lacks came within 10 s of it, with no restart between.

**Test** `TestASoleVoterOnABackupAsksItsMirrorsBeforeItSigns` and `TestAPublishersKeyListHaltsAnOriginThatLostTheRotation` fail on 0.4.0. The cases rebooted-backup-reuses-number and backup-before-rotation-never-halts pass.
`TestASoleVoterDoesNotLeadFromACopiedBackupAfterAReboot`, `TestABackupOfARunningNodeThatIsWrittenOverItsFolderIsACopy` and `TestAOneNodeOriginOnACopyTakesNoPublishUntilItIsRecoveredOrVouchedFor` fail without the check for copies.
The older tests of backups now make their copies pass for snapshots, so that they still reach the marks and the mirrors.

**Cost** Each start of a one-node origin takes up to 3 s more if a mirror is silent. After a rotation each publish carries the key list. A one-node origin that is copied to another machine, or to another disk across a reboot, answers nobody until one `member vouch`.

**What failed, and wrong guesses** The check for copies was twice turned down, because overlays, FAT and some network disks renumber their inodes at each mount. It uses times of creation instead, and is left out where those aren't kept.
A change time would catch more, but `chown -R` and `cp -al` move it on the original.

**For the changelog** A one-node origin that is started on a copy of its folder waits for `recover`, or for `member vouch` if it was only moved. On a volume's snapshot it asks its mirrors first, and stops publishing if they have more. Always run `recover` after restoring one.

## In 0.6.0

"It must publish with no command, and with its mirrors down" was our own promise, and is withdrawn.

**Fix** A sole voter with no mark goes on only when three in four of the mirrors that it asks have answered and none has more, or after a vouch. [The design entry](../old-disks.md) has the options.

**Test** `TestASoleVoterDoesNotLeadFromASnapshotOfItsVolumeAfterAReboot` and `TestRandomHistoriesOfASoleVoter`, seen to fail without the fix. `TestAOneNodeOriginGoesOnAfterARebootOnlyIfItsMirrorHasNoMore` has a real mirror.

**Cost** With no mirrors, each reboot needs a vouch, or `trust_own_disk`.

## In 0.7.0

The mirrors' word [no longer counts](snapshot-loses-what-the-mirror-missed.md). What remains is `trust_own_disk`.

## In 0.7.0

A sole voter with no mark always waits for a vouch; mirrors can only speak against its disk. See [that page](snapshot-loses-what-the-mirror-missed.md). `trust_own_disk` is a standing vouch, and a new range of numbers at each start would need the root key, which is offline.
`TestKnownANodeThatTrustsItsDiskReusesNoNumberOnASnapshot` shows that.
