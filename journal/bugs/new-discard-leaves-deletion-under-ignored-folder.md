# A discard leaves a deletion under an ignored folder

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** A folder that `build/` ignores had taken the place of a published file. `checkout --discard .` exited 0 without restoring the file, and the next publish deleted it.

**Cause** The folder was kept as an edit of an ignored path, which no publish sends. But the pattern doesn't match the file, so [its deletion is sent](new-ignored-folder-hides-deletion.md).

**Fix** The checkout names the folder as in the way, and exits 3.

**Test** `TestADiscardNamesAnIgnoredFolderThatHasTakenAFilesPlace`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release had this.
