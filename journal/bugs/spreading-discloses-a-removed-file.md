# A spread discloses a file that was taken out

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** Mirrors fetched a file that `stage show` no longer listed.

**Cause** Every revision's content was spread.

**Fix** `stage.Objects.Prune` gives mirrors a folder with only the files that would land, at a spread and after a drop from a spreading stage.

**Test** `TestASpreadDisclosesOnlyWhatWouldLand`, and the case on the real programs.

**Cost** A spread of several revisions reads their changes, holds their hashes in memory and makes one more log entry.
