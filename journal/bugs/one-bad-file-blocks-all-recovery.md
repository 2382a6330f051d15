# One bad file blocks all recovery

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** With one bad bit in the only backup, `recover` advised a lower `--up-to` each time, until no version was left.

**Cause** `--without damaged-files` counted only for a tree that this disk once had whole.

**Fix** With that flag the new head is the newest tree less what nobody has, and the report lists it. A damaged stage likewise loses only the revisions with the damage.

**Test** `TestOneBadBitInTheOnlyBackupCostsOneFile`, `TestALostPieceOfAListingCostsOnlyItsEntries`, `TestADamagedFileOfAStageCostsOnlyItsRevision`.

**Cost** Every earlier version with the file still expires, after a question. Keeping the head with a hole was weighed and not built, since no new member could catch up with it.
