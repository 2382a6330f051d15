# An export that is made after a recovery dates an index back

State: fixed, but for an older export's packages

**Found by** a model, by reading, while it gave files' times one function.

**How it showed.** A client that still held a lost version's index, and went by time alone, kept it until that path was published again. It took a new export, or an older one that had never served the lost version.

**Cause.** An export redated only what it saw the recovery change.

**Fix.** By a model. Whatever an export writes in a later epoch is dated no earlier than the recovery, as over HTTP. If no server says when that was, [the latest possible time](export-dates-two-indexes-alike-after-recover.md) is used. An older export redates every unchanged file but packages and hash-named files, by copying it. At first it redated only the lists of packages that it knew by name, which left out every other format.

Redating all of an older export was weighed three times. Copying needs room for a second tree, and the export would serve the lost version until that was done. Setting times in place shows the new time on old bytes in held trees, wherever equal files share an inode. Packages are most of a tree, and their tools go by an index's hash, so they are left. The copies take at most half of the free space, smallest first, or a nearly full disk would hold the export on the lost version for good. What doesn't fit keeps its time, with a warning.

**Test.** `TestANewExportDatesNothingBeforeARecovery` and `TestARecoveryRedatesAnExportThatMissedTheLostVersion`, both seen to fail without the fix. `TestKnownARecoveryRedatesAPackageThatTheLostVersionHadReplaced` shows what remains.

**Cost.** Exports from before and after a recovery differ in their old files' times, so an rsync copy that moves between them compares every file. Going back past the recovery with `--version` copies a newer export's files.
