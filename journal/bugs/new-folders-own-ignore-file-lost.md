# A folder's own ignore file stops guarding when the folder goes

State: fixed

**Found by** a model that tested this round's fixes independently.

**How it showed** An archive that `pool/.slipwayignore` excluded was deleted when `pool` left the disk, also under `--sync`.

**Cause** The rules had left the disk with it.

**Fix** A publish that deletes an ignore file reads the published one, and is refused if it also deletes a path that this excludes.

**Test** `TestAFoldersOwnIgnoreFileStillGuardsItsPathsOnceItIsGone`. Seen to fail without the fix. The tester's script passes.

**Cost** A walk of the folder whose ignore file is deleted.

**For the changelog** Deleting an ignore file together with published paths that it excludes now exits 3. Remove those with `--delete` first.
