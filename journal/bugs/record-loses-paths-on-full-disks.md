# The record lost paths while disks were full, and a fork's other acts

State: fixed (but for a large deletion that is published onto disks that are already full)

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
A deletion of over 32 KiB of paths goes ahead without its list if there is no room for that. Its paths are lost only if the disks then stay full until its parent expires.
