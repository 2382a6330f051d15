# A recovered stage undoes a revert

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A recovery took a revert from a mirror. The stage from the backup then brought the file back.

**Cause.** A root doesn't say that its version is a revert, so the record had a plain deletion.

**Fix.** The versions just before a recovery count as possible reverts, back to the first act that only a log could have had. Marking adopted versions in the record was weighed, but would miss the recoveries that 0.8.0 made.

**Test.** `TestARevertIsFoundWhateverTheAuditLogHasLost`. The case failed before, and passes.

**Cost.** A staged new file that was also published and plainly deleted just before a recovery conflicts. If no server had those versions, [the revert is still undone](revert-that-no-server-kept-is-undone-by-a-recovered-stage.md).
