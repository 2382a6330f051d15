# A take-out after a second staging deletes the published file

State: fixed

**Found by** a model that tested stages and clients' histories.

**How it showed.** A staged file was also published directly, replaced in the stage, and taken out. The landing deleted the published one. So it did after a take-out of a copy's destination, or of a new folder in which others had published.

**Cause.** Only a path that had been new throughout could be taken out.

**Fix.** [The revision records that it withdraws](take-out-run-twice-deletes-the-published-file.md). At first that missed the folder, since a preview that was carried to a new head forgot that the stage had made it too.

**Test.** `staged_take_out_spares_head.txt`. All three forms of the tester's script pass.

**Cost.** A stage's preview is made again when a version makes one of its new folders.
