# A large landing with a tree ignores `--overwrite`

State: fixed

**Found by** a model that read the origin's core, and compared large landings with small ones.

**How it showed.** A working copy could not land a large stage over a revert, though the refusal advised the `--overwrite` that it had.

**Cause.** The stage was rehearsed before the intent had been read, and the rule trusted that an overwrite is never told of a revert.

**Fix.** The intent is read first, and the rule asks for itself.

**Test.** `TestALargeStageIsLandedOverARevertByAWorkingCopysOverwrite`, which fails on 0.8.0.

**Cost.** None.
