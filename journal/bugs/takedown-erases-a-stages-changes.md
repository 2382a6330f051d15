# A takedown erased a stage's list of changes

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** Taking down a 49-byte file that a stolen add-only key published erases a stage's list of changes: other builders' acknowledged revisions can never be read or landed (exit 6).

**Cause.** The list is a file in the stage's tree, and had stamp 1, which any order against the same bytes covers.

**Fix.** Lists get `takedown.Exempt`, the stamp that the record had for the same reason, and the store no longer takes such an entry for a publish that the order overtook. A stage from 0.6.0 is restamped at its next addition, or just before an order that would hit it.

**Test.** `TestATakedownSparesAStagesListOfChanges`, `TestPruningExemptsTheListsThatRelease060Stored`.

**Cost.** A takedown lists each stage's revisions once.
