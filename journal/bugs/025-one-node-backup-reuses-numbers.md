# 25. A one-node origin on a backup uses numbers again

State: partly fixed (not if it has rebooted and nobody who saw the lost versions is heard in time)

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** On a backup, after a reboot, it signed a second version 2 before its mirror had checked in. If it had lost a rotation too, it never halted.

**Cause** It waited to be shown a root, and could not verify one under a key that it had lost.

**Fix** A sole voter asks up to 16 mirrors before it admits a caller, and every minute after. Publishers send their newest key list, and one that the origin lacks
halts it until `recover` (`origin/lostdata.go`). That halt is kept in the store, since a new command in the log would stop 0.4.0. For the remainder see [the design entry](../old-evidence.md).

**Test** `TestASoleVoterOnABackupAsksItsMirrorsBeforeItSigns` and `TestAPublishersKeyListHaltsAnOriginThatLostTheRotation` fail on 0.4.0. The cases rebooted-backup-reuses-number and backup-before-rotation-never-halts pass.
`TestASoleVoterDoesNotLeadFromABackupAfterAReboot` shows what remains, as an expected failure.

**Cost** Each start of a one-node origin takes up to 3 s more if a mirror is silent. After a rotation each publish carries the key list.

**What failed, and wrong guesses** The design entry says that a backup is the same disk. That is true of a volume's snapshot, but a copy made file by file has new inodes, so the node could ask for a vouch on one.
It would ask as well after every move to a larger disk, and at every rehearsal. Overlays, FAT and some network disks renumber their inodes at each mount, so there a sound origin would stop after every reboot.
It could not bring back the lost versions, and would miss snapshots, and a backup that is copied over the old files. It was weighed twice, and not tried.

**For the changelog** A one-node origin that is started on a backup asks its mirrors first, and stops publishing if they have more. Still run `recover` after restoring one.
