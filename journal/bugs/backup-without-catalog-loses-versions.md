# Backup without catalog loses versions

State: fixed

**Found by** a model that tested the leads that others had left.

**How it showed** A recovery from a backup with no catalog, beside a mirror with only the head, expired the older versions unasked.

**Cause** Roots came only from the catalog, and a missing one looked empty.

**Fix** The backup also gives the versions that its inventory lists, and those with no root need `--without damaged-files`.

**Test** `TestVersionsWhoseRootsABackupHasLostAreAskedAbout`, `TestABackupThatHasLostItsCatalogSaysWhatItHad`.

**Cost** Those versions are still lost unless a mirror has their roots.

**With no mirror** nothing at all could be restored, as another model's test suggested. The file that lists a backup's contents now has the newest root too.
`TestABackupThatHasLostItsCatalogRestoresItsNewestVersion` in `e2e` was seen to fail without that. A backup of 0.6.0 gains the copy at its next run.
