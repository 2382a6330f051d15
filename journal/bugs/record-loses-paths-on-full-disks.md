# The record lost paths while disks were full, and a fork's other acts

State: fixed

**Found by** a model that read the manual.

**How it showed.** A version that expired while the disks were full read `(paths unknown)`. After a fork between a log and a backup, one side's acts were gone.

**Cause.** Paths were worked out from the trees only when 64 acts had gathered, or just before an expiry. The expiry went ahead if that failed. `recover` read only one record.

**Fix.** If the archive fails, the tick that expires versions carries their paths, since the log has room of its own. Pending paths are archived at the next tick once they exceed the 128 KiB that a tick may carry. `recover` writes the other record to a file.

To hold the expiry back would leave a full origin full for good. To archive before each acknowledgement would add a second replicated write to every publish.

What remains: a version with over 128 KiB of paths, if the disks fill within one tick of it and stay full for its whole retention. The record says that its paths are unknown.

**Test.** `TestTheRecordKeepsThePathsOfVersionsThatExpireWhileDisksAreFull` and `TestTheRecordOfAForksOtherSideIsSaved`.

**Cost.** Each tick, a minute apart by default, compares the trees of the pending versions.

## In 0.8.0

A version's paths are now [saved with it](../record-with-the-version.md), and ticks carry none. `TestTheRecordKeepsManyPathsIfDisksFillAtOnce` was an expected failure.
At first a deletion of over 32 KiB of paths went ahead without its list if there was no room for that, and lost them if the disks stayed full until its parent expired.

Now that list goes through the log, compressed, up to 128 KiB. The log keeps only 2 MiB on a full disk, and expiry needs it, so it can't take a list of any size. Holding back the parent's expiry would leave the origin full for good, and keeping its manifest would keep its files.
So a still larger deletion is refused while the stores can't take its list, and told to go in parts. It needs room for its new manifest nodes anyway.

`TestTheRecordKeepsTheDeletedPathsIfTheDisksStayFull` and `TestADeletionThatCanBeRecordedNowhereLandsInParts`, both seen to fail without the fix.
