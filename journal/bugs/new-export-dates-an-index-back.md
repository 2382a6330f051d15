# An export that is made after a recovery dates an index back

State: open

**Found by** a model, by reading, while it gave files' times one function.

**How it showed.** A client that still holds a lost version's index, and goes by time alone, keeps it until that path is published again. It takes a site that replaces its export after the recovery.

**Cause.** An export redates only what it saw the recovery change.

**Fix.** None was built. Dating every file of a new export at the recovery would do, as HTTP does. But two exports would then differ in every time, so rsync mirrors that alternate between them would compare all files at each run. Redating the older ones too means a second copy of the whole tree, since their trees share files.

**Test.** `TestKnownANewExportDatesNothingBeforeARecovery`, expected to fail.

**Cost.** None.
