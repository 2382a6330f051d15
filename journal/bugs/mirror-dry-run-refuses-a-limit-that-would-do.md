# A mirror's dry run refuses a disk limit that would do

State: fixed

**Found by** a model that reviewed 0.8.0's known issues.

**How it showed.** `mirror --dry-run --disk-limit` exited 2 for a tree that compresses well, if stages or tags had swollen the origin's store.

**Cause.** The least that a copy needs was taken from the size of that store.

**Fix.** If the checkpoint shows a stage or a tag, the store's size proves nothing, so the run only warns. To size the head alone would take all of its manifests, and they don't say how well its files compress.

**Test.** `TestAMirrorsDryRunPassesALimitThatHoldsTheTreeAsStored` in `e2e`.

**Cost.** With tags or stages, a limit that is far too small gets a warning where it got a refusal. The run fetches the checkpoint.
