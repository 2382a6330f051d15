# A backup that was tried on another machine leads past the mark

State: fixed

**Found by** a model's independent test of this round's fixes.

**How it showed** A one-node origin's backup was started once on another machine. Put back on the origin's own machine, which had not rebooted, it led with no vouch. Five versions were lost, and a number was given out again.

**Cause** The trial gave the backup a higher term, so it passed for a disk that is ahead of its mark. [The check for branches](new-start-on-copy-locks-out-right-disk.md) saw nothing unless the real log had begun a term since the copy.

**Fix** A sole voter never truncates its log, so every later state holds the mark's last entry. A disk that is past that entry and lacks it has branched, and waits for a vouch (`bypasses` in `replica/branch.go`).
Counting entries would not do: a trial adds some, and can outnumber a short real history.

That left two gaps, which a model found by reading and then showed by tests. A copy of a stopped node and the node itself both go on in the same term, so the entry's term told nothing,
and a trial as long as the real log even matched the mark. The mark now has the last boot that its log names, and the disk must name the same (`namesOtherBoots`).
And a snapshot can hide the entry. Such a disk now waits for a vouch too (`hasDropped`).

**Test** `TestABackupThatWasTriedOnAnotherMachineWaitsForAVouch` fails without the fix, with fewer entries than the mark and with more. `TestASoleVoterThatComesBackFromAnotherMachineNeedsNoVouch` guards the other side.
`TestATriedBackupWithTheSameTermAsTheMarkWaitsForAVouch` and `TestATriedBackupThatWasCompactedPastTheMarkWaitsForAVouch` fail without the second fix.
The tester's script passes, as do those of the two lock-outs.

**Cost** The right folder may need one vouch after a start on a copy or on an empty folder, even if it has the higher term and more entries. So may a one-node origin that comes back
from another machine to one that has not rebooted since it left. The mark has one more field. After a reboot there is no mark, which is [bug 25](025-one-node-backup-reuses-numbers.md).

**For the changelog** A one-node origin no longer leads unasked from a backup that was once started on another machine.

## In 0.6.0

This fix is deleted. A lone node [no longer goes on unasked](../old-disks.md#one-node) from an empty folder or a copy, and any folder that differs from its mark waits for the admin.
