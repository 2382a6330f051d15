# A restart without the origin frees half a tag

State: fixed

**Found by** a model that tested our fixes, before any release.

**How it showed.** A mirror that started with the origin down freed all that it had of an unfinished tag.

**Cause.** [Our fix](missing-tag-stops-all-clean-up.md) knew the unfinished trees only in memory.

**Fix.** They are saved.

**Test.** `TestHalfATagOutlastsARestartWithoutTheOrigin` in `internal/mirror`.

**Cost.** One more key in the store's metadata.
