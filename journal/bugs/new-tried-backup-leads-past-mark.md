# A backup that was tried on another machine leads past the mark

State: partly fixed (not if the backup ran elsewhere until its log was compacted past the mark; read in the code, and no test shows it)

**Found by** a model's independent test of this round's fixes.

**How it showed** A one-node origin's backup was started once on another machine. Put back on the origin's own machine, which had not rebooted, it led with no vouch. Five versions were lost, and a number was given out again.

**Cause** The trial gave the backup a higher term, so it passed for a disk that is ahead of its mark. [The check for branches](new-start-on-copy-locks-out-right-disk.md) saw nothing unless the real log had begun a term since the copy.

**Fix** A sole voter never truncates its log, so every later state holds the mark's last entry. A disk that is past that entry and lacks it has branched, and waits for a vouch (`bypasses` in `replica/branch.go`).
Counting entries would not do: a trial adds some, and can outnumber a short real history.

**Test** `TestABackupThatWasTriedOnAnotherMachineWaitsForAVouch` fails without the fix, with fewer entries than the mark and with more. `TestASoleVoterThatComesBackFromAnotherMachineNeedsNoVouch` guards the other side.
The tester's script passes, as do those of the two lock-outs.

**Cost** The right folder may need one vouch after a start on a copy or on an empty folder, even if it has the higher term and more entries. No format changes.
A copy that ran elsewhere long enough to compact its log past the mark's last entry can't be compared, and still passes for the node's own disk.

**For the changelog** A one-node origin no longer leads unasked from a backup that was once started on another machine.
