# A full state disk deletes an export's unfinished copy

State: fixed, and in no release

**Found by** a model that read what had changed since 0.8.0. It was a regression from [a fix](full-export-with-its-state-on-that-disk-stays-for-good.md).

**How it showed.** With `--state` on a full disk and the trees on a roomy one, a run deleted the 120 files that had arrived of a first copy, and failed all the same.

**Cause.** Any pin that had no room was a reason to delete free trees and the unfinished one, whichever disk was full.

**Fix.** By a model. After such a pin the export tries to write 64 kB to its own disk, and deletes nothing if it can.

**Test.** `TestAFullStateDiskCostsAnExportNoUnfinishedTree`, seen to fail without the fix, and the case.

**Cost.** None.

**What was weighed.** Comparing the two folders' devices would take Btrfs subvolumes and ZFS datasets, which share their space, for separate disks.
