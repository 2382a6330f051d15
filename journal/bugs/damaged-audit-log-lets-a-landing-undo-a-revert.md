# A damaged audit log lets a landing undo a revert

State: fixed

**Found by** a model that flipped a bit in each kind of object of the audit log.

**How it showed.** With one segment lost, a landing brought back a reverted file.

**Cause.** The act that stands for a lost segment has no time, and so ended the search.

**Fix.** The landing compares the retained trees of the versions that the log lacks, and takes any deletion among them for a revert. If those have expired too, the stage's new files conflict. That refusal comes after all others, so that the operator knows what `--overwrite` will win.

**Test.** `TestARevertIsFoundWhateverTheAuditLogHasLost`. The case failed before, and passes.

**Cost.** A stage that is older than both the damage and the retention needs `--overwrite`.
