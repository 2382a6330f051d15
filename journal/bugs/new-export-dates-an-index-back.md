# An export that is made after a recovery dates an index back

State: fixed, but for files of unknown formats at an older export

**Found by** a model, by reading, while it gave files' times one function.

**How it showed.** A client that still held a lost version's index, and went by time alone, kept it until that path was published again. It took a new export, or an older one that had never served the lost version.

**Cause.** An export redated only what it saw the recovery change.

**Fix.** By a model. Whatever an export writes in a later epoch is dated no earlier than the recovery, as over HTTP. If no server says when that was, [the latest possible time](export-dates-two-indexes-alike-after-recover.md) is used. An older export also redates the lists of packages.

Redating all of an older export was weighed twice. Copying needs room for a second tree. Setting times in place shows the new time on old bytes in held trees, wherever equal files share an inode. So one case is left: a client that got a lost file of an unknown format from another server, and then asks by time alone at an older export that never had it.

**Test.** `TestANewExportDatesNothingBeforeARecovery` and `TestARecoveryRedatesTheListsOfAnExportThatMissedTheLostVersion`, both seen to fail without the fix.

**Cost.** Exports from before and after a recovery differ in their old files' times, so an rsync copy that moves between them compares every file. Going back past the recovery with `--version` copies a newer export's files.

`TestKnownARecoveryRedatesAnyFileOfAnExportThatMissedTheLostVersion` shows what remains.
