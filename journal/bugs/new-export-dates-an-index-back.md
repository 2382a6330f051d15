# An export that is made after a recovery dates an index back

State: fixed, but for an older export's packages

**Found by** a model, by reading, while it gave files' times one function.

**How it showed.** A client that still held a lost version's index, and went by time alone, kept it until that path was published again. It took a new export, or an older one that had never served the lost version.

**Cause.** An export redated only what it saw the recovery change.

**Fix.** By a model. Whatever an export writes in a later epoch is dated no earlier than the recovery, as over HTTP. If no server says when that was, [the latest possible time](export-dates-two-indexes-alike-after-recover.md) is used. An older export redates every unchanged file but packages and hash-named files, by copying it. At first it redated only the lists of packages that it knew by name, which left out every other format.

Redating all of an older export was weighed three times. Copying needs room for a second tree, and the export would serve the lost version until that was done. Setting times in place shows the new time on old bytes in held trees, wherever equal files share an inode. Packages are most of a tree, and their tools go by an index's hash, so they are left. The copies take at most half of the free space, smallest first, or a nearly full disk would hold the export on the lost version for good. What doesn't fit keeps its time, with a warning.

**Test.** `TestANewExportDatesNothingBeforeARecovery` and `TestARecoveryRedatesAnExportThatMissedTheLostVersion`, both seen to fail without the fix. `TestKnownARecoveryRedatesAPackageThatTheLostVersionHadReplaced` shows what remains.

**Cost.** Exports from before and after a recovery differ in their old files' times, so an rsync copy that moves between them compares every file. Going back past the recovery with `--version` copies a newer export's files.

**A real attempt at the packages.** A later model made them redatable like any other file. The test above then passed. But with 200 packages of 1 MiB, the first update after a recovery wrote 210 MB where it had written 11 kB: the whole tree, before the export could leave the lost version, and every rsync copy would then read all of it.
Where half of the free space doesn't hold that, the larger packages keep their times all the same. Nothing can single out the packages that need it, since the versions that replaced them are the lost ones. So it was taken out again.
The harm needs a package that a lost version replaced under the same name, and a client that has those bytes from another server and goes by time alone. A write-once pattern rules that out, and so does a new export.
