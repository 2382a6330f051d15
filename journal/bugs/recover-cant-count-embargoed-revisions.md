# `recover` couldn't say that a stage under embargo had lost revisions

State: fixed

**Found by** a model that read the manual.

**How it showed.** After a recovery from mirrors, or from an older backup, acknowledged revisions were gone. The report was the same as when none had existed.

**Cause.** A checkpoint named only the stages that were spreading.

**Fix.** It also counts all open revisions, and `recover` says how many of those it lacks. To keep the revisions themselves is not possible: an embargo forbids any copy outside the origin and its backups, and those are what was lost.

**Test.** `TestLostRevisionsAreCountedEvenUnderEmbargo`, seen to fail without the fix.

**Cost.** The count is public. Anyone could already see when a stage changed.

**A second reading,** by a model that wrote none of this: it holds. Bytes whose every copy is lost can't come back, and a revision is promised to outlast only a minority of the disks.
