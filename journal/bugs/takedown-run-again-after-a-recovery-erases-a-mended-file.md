# A takedown that is run again after a recovery erases a mended file

State: fixed

**Found by** a model that read the fixes to a takedown's target.

**How it showed.** A staged file was taken down and mended, and the origin was recovered from a backup. The same `takedown` then exited 0, and erased the mended file.

**Cause.** An order is public, so it names no path. The paths were only in the log's state.

**Fix.** Backups and `admin.key.notes` have them too, and `recover` takes them from all. They need no trust, since they count only beside an order in force, and can only make a command ask for its version.

**Test.** `TestATakedownThatIsRunAgainAfterARecoverySparesAMendedFile`. The case passes in both forms.

**Cost.** None. With no log, backup or notes, the origin goes by its retained versions.
