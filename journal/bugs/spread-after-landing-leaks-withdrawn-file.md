# A spread after a partial landing discloses a withdrawn file

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed** A key for contrib spread its package, and anyone got a security file that had been taken out of landed revisions.

**Cause** Landed revisions stayed in the tree that mirrors fetch.

**Fix** `stage.Objects.Prune` gives mirrors a folder with only the files that would land, at a spread and after a drop from a spreading stage.

**Test** `TestASpreadDisclosesOnlyWhatWouldLand`, and the case on the real programs.

**Cost** A spread of several revisions reads their changes, holds their hashes in memory and makes one more log entry.
